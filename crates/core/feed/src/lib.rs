//! Decisions of the measurement hierarchy: ages, merging and exactly-once delivery.
