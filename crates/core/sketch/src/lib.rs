//! Mergeable latency histograms.
