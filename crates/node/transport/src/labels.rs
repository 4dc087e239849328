//! The labels that a join token fixes for a host, and that its certificates carry from then on.

use std::collections::BTreeMap;

/// If empty, none are fixed, and the host declares its own.
pub type Labels = BTreeMap<String, String>;

/// Reads one `KEY=VALUE`.
pub fn parse_label(text: &str) -> Result<(String, String), String> {
    match text.split_once('=').map(|(key, value)| (key.trim(), value.trim())) {
        Some(("host", _)) => Err("the label `host` is always the host's name; use --name".into()),
        Some((key, value)) if !key.is_empty() && !value.is_empty() => {
            Ok((key.into(), value.into()))
        }
        _ => Err("write a key and a value, such as zone=a".into()),
    }
}
