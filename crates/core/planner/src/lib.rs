//! Admission, placement and reconciliation.
