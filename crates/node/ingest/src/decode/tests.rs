//! The decoders against the full ones of the `opentelemetry-proto` crate.
