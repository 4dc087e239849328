//! Turns a file into YAML documents, with anchors and merge keys resolved.

use std::{fmt, path::Path};

use serde::de::{self, Deserialize, Deserializer, MapAccess, SeqAccess};
use serde_json::Value;
use serde_saphyr::{NonFiniteFloatPolicy, Spanned};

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
    if let Some(line) = find("^```").filter(|_| text.trim_start().starts_with("```")) {
        return Err(format!("{shown}: line {line} is a Markdown fence; remove both fence lines"));
    }
    // A snippet could show a password. `no` and `0755` are text, as they are to Compose's variables.
    let options = serde_saphyr::options! {
        with_snippet: false,
        strict_booleans: true,
        leading_zero_numbers_as_strings: true,
        allow_numeric_underscores: false,
        non_finite_float_policy: NonFiniteFloatPolicy::PassThrough,
        budget: serde_saphyr::budget! { max_documents: 100_000, enforce_alias_anchor_ratio: false },
    };
    let documents = serde_saphyr::from_multiple_with_options(&text, options)
        .map(|all| Vec::from_iter(all.into_iter().map(|it| as_written(it, &text))));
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

/// A value whose parts know their places in the text.
enum Parsed {
    Exact(Value),
    /// A number that may not print as it was written, such as `3.10`, a long id or the hash `12e3456`.
    Rounded(String),
    List(Vec<Spanned<Parsed>>),
    Map(Vec<(String, Spanned<Parsed>)>),
}

fn as_written(node: Spanned<Parsed>, text: &str) -> Value {
    match node.value {
        Parsed::Exact(value) => value,
        Parsed::Rounded(printed) => {
            let span = node.defined.span();
            let place = span.byte_offset().zip(span.byte_len());
            let written = place.and_then(|(at, len)| text.get(at as usize..(at + len) as usize));
            written.map_or(printed, Into::into).into()
        }
        Parsed::List(items) => items.into_iter().map(|it| as_written(it, text)).collect(),
        Parsed::Map(all) => all.into_iter().map(|(key, it)| (key, as_written(it, text))).collect(),
    }
}

impl<'de> Deserialize<'de> for Parsed {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_any(Visitor)
    }
}

struct Visitor;

macro_rules! scalars {
    ($($method:ident($kind:ty) => $make:expr;)*) => {$(
        fn $method<E: de::Error>(self, value: $kind) -> Result<Parsed, E> {
            Ok($make(value))
        }
    )*};
}

fn exact(value: impl Into<Value>) -> Parsed {
    Parsed::Exact(value.into())
}

fn rounded(number: impl ToString) -> Parsed {
    Parsed::Rounded(number.to_string())
}

impl<'de> de::Visitor<'de> for Visitor {
    type Value = Parsed;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a value")
    }

    scalars! {
        visit_bool(bool) => exact;
        visit_str(&str) => exact;
        visit_i64(i64) => exact;
        visit_u64(u64) => exact;
        visit_i128(i128) => rounded;
        visit_u128(u128) => rounded;
        visit_f64(f64) => rounded;
    }

    fn visit_unit<E: de::Error>(self) -> Result<Parsed, E> {
        Ok(exact(()))
    }

    fn visit_none<E: de::Error>(self) -> Result<Parsed, E> {
        Ok(exact(()))
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut list: A) -> Result<Parsed, A::Error> {
        let items = std::iter::from_fn(|| list.next_element().transpose());
        items.collect::<Result<_, _>>().map(Parsed::List)
    }

    fn visit_map<A: MapAccess<'de>>(self, mut map: A) -> Result<Parsed, A::Error> {
        let entries = std::iter::from_fn(|| map.next_entry().transpose());
        entries.collect::<Result<_, _>>().map(Parsed::Map)
    }
}
