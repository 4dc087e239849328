//! Turns a file into YAML documents, with anchors and merge keys resolved.

use std::path::Path;

use serde_json::Value;

use crate::{MAX_MANIFEST_BYTES, Surroundings};

/// UTF-8, or UTF-16 with a byte-order mark. Line ends become `\n`.
pub(crate) fn text(path: &Path, around: &dyn Surroundings) -> Result<String, String> {
    let (bytes, shown) = (around.read(path)?, path.display());
    if bytes.len() > MAX_MANIFEST_BYTES {
        return Err(format!("{shown} is over the limit of {} MiB", MAX_MANIFEST_BYTES >> 20));
    }
    let (text, _, damaged) = encoding_rs::UTF_8.decode(&bytes);
    if damaged || text.contains('\0') {
        return Err(format!("{shown} is not UTF-8 text; save it as UTF-8"));
    }
    Ok(text.replace("\r\n", "\n").replace('\r', "\n"))
}

pub(crate) fn read(path: &Path, around: &dyn Surroundings) -> Result<Vec<Value>, String> {
    let (text, shown) = (text(path, around)?, path.display());
    let find = |pattern: &str| {
        let pattern = regex_lite::Regex::new(pattern).expect("the pattern is valid");
        text.lines().position(|line| pattern.is_match(line)).map(|at| at + 1)
    };
    // Other programs' templates, as in an alert's text, do not name these objects.
    if let Some(line) =
        find(r#"^[^#]*\{\{[^}]*(\.(Values|Release|Chart)\b|\b(include|template) ".*" [.$])"#)
    {
        return Err(format!(
            "{shown}: line {line} is a Helm template; render the chart first: \
             helm template CHART | tailbound import -"
        ));
    }
    if let Some(line) = find(r"^[^#]*:\s+!(reset|override)\b") {
        return Err(format!(
            "{shown}: line {line} has a tag that only Compose reads; merge the files first: \
             docker compose config | tailbound import -"
        ));
    }
    // A snippet could show a password. `no` and `0755` are text, as they are to Compose's variables.
    let options = serde_saphyr::options! {
        with_snippet: false,
        strict_booleans: true,
        leading_zero_numbers_as_strings: true,
        allow_numeric_underscores: false,
        budget: serde_saphyr::budget! { max_documents: 100_000, enforce_alias_anchor_ratio: false },
    };
    let documents: Result<Vec<Value>, _> = serde_saphyr::from_multiple_with_options(&text, options);
    documents.map_err(|error| match find(r"^[^#'\x22]*\{\{") {
        Some(line) => format!("{shown}: {error}; if line {line} is a template, render it first"),
        None => match find("\u{a0}") {
            Some(line) => format!(
                "{shown}: {error}; line {line} has a no-break space, as pasted text often does"
            ),
            None => format!("{shown}: {error}"),
        },
    })
}
