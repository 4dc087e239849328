//! Runs the host controller against the kernel and live spans.
