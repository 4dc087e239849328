//! Turns bytes into text, and TOML or JSON text into a tree.

use std::ops::Range;

use jsonc_parser::{ast, common::Ranged};
use toml::de::{DeTable, DeValue};

use crate::{
    Error, Location,
    limits::MAX_FILE_BYTES,
    tree::{Entry, Node, Value},
};

/// No field goes deeper than `spans.kinds[0]`; the rest is room for a mistake to be named.
const MAX_DEPTH: usize = 8;

/// UTF-8, or UTF-16 with a byte-order mark. Line ends become `\n`, inside long strings too.
pub(crate) fn decode(bytes: &[u8]) -> Result<String, Error> {
    if bytes.len() > MAX_FILE_BYTES {
        let limit = MAX_FILE_BYTES >> 10;
        let message =
            format!("a job is at most {limit} KiB; serve large files over HTTP, and `fetch` them");
        return Err(Error::new("", None, message));
    }
    let (text, _, damaged) = encoding_rs::UTF_8.decode(bytes);
    // UTF-16 without its mark is valid UTF-8, full of NULs.
    if damaged || text.contains('\0') {
        let span = text.find([char::REPLACEMENT_CHARACTER, '\0']).map(|start| start..start);
        return Err(Error::new("", span, "this is not UTF-8 text; save it as UTF-8").locate(&text));
    }
    Ok(text.replace("\r\n", "\n").replace('\r', "\n"))
}

pub(crate) fn toml(text: &str) -> Result<Node, Error> {
    let root = DeTable::parse(text).map_err(|error| toml_error(text, &error))?;
    if root.get_ref().is_empty() {
        return Err(Error::new(
            "",
            None,
            "the job is empty; `tailbound init` writes one to start from",
        ));
    }
    toml_node(String::new(), root.span(), &DeValue::Table(root.into_inner()), 0)
}

fn toml_node(
    path: String,
    span: Range<usize>,
    value: &DeValue,
    depth: usize,
) -> Result<Node, Error> {
    check_depth(&path, &span, depth)?;
    let value = match value {
        DeValue::String(text) => Value::Text(text.to_string()),
        DeValue::Integer(number) => Value::Number(number.to_string()),
        DeValue::Float(number) => Value::Number(number.to_string()),
        DeValue::Boolean(flag) => Value::Flag(*flag),
        DeValue::Datetime(time) => Value::Text(time.to_string()),
        DeValue::Array(items) => {
            let node = |item: &toml::Spanned<DeValue>| {
                toml_node(path.clone(), item.span(), item.get_ref(), depth + 1)
            };
            Value::List(items.iter().map(node).collect::<Result<_, _>>()?)
        }
        DeValue::Table(table) => {
            let mut entries = Vec::new();
            for (key, item) in table {
                let path = child_path(&path, key.get_ref());
                let node = toml_node(path, item.span(), item.get_ref(), depth + 1)?;
                entries.push(Entry { key: key.get_ref().to_string(), key_span: key.span(), node });
            }
            entries.sort_by_key(|entry| entry.key_span.start);
            Value::Table(entries)
        }
    };
    Ok(Node { path, span, value })
}

fn toml_error(text: &str, error: &toml::de::Error) -> Error {
    let line = error.span().map(|span| Location::new(text, span).text).unwrap_or_default();
    let key = line.split(['=', ':']).next().unwrap_or_default().trim();
    let is_key = key.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"_-.".contains(&byte));
    let value = line.split_once('=').map_or("", |(_, value)| value.trim());
    let fix = if let Some(fix) = pasted(&line) {
        fix
    } else if line.contains('\\')
        && (error.message().contains("escape") || error.message().contains("unicode"))
    {
        "a backslash within double quotes starts an escape; write it twice, or use single quotes"
    } else if !value.is_empty() && value.bytes().all(|byte| b"0123456789.,".contains(&byte)) {
        "write a number with no comma and a digit before its point, such as 1000 or 0.5"
    } else if line.trim_start().starts_with("```") {
        "remove the Markdown fence lines around the job"
    } else if error.message().contains("duplicate") {
        "keep only one"
    } else if !line.contains('=') && line.contains(':') {
        "a job file is TOML, not YAML: write key = \"value\", or convert a Compose file or Kubernetes manifest with `tailbound import`"
    } else {
        "write key = \"value\", with quotes around anything but a plain number"
    };
    let field = if is_key && key != line.trim() { key } else { "" };
    Error::new(field, error.span(), format!("not valid TOML ({}); {fix}", error.message()))
}

/// The fix for what a word processor or a web page has put in a line.
fn pasted(line: &str) -> Option<&'static str> {
    if line.contains(['“', '”', '„', '‘', '’']) {
        return Some("replace the curly quotes with straight ones (\")");
    }
    line.contains(['\u{a0}', '\u{200b}', '\u{202f}', '\u{3000}', '\u{feff}']).then_some(
        "the line has a non-breaking or invisible space, as pasted text often does; retype it",
    )
}

pub(crate) fn json(text: &str) -> Result<Node, Error> {
    let options = jsonc_parser::ParseOptions {
        allow_missing_commas: false,
        allow_loose_object_property_names: false,
        ..Default::default()
    };
    let parsed =
        jsonc_parser::parse_to_ast(text, &Default::default(), &options).map_err(|error| {
            let span = error.range().start..error.range().end;
            let fix = pasted(&Location::new(text, span.clone()).text);
            let fix = fix.map(|fix| format!("; {fix}")).unwrap_or_default();
            Error::new("", Some(span), format!("not valid JSON: {}{fix}", error.kind()))
        })?;
    let root = parsed.value.ok_or_else(|| {
        Error::new("", None, "the job is empty; send a JSON object with `name` and `command`")
    })?;
    json_node(String::new(), &root, 0)
}

fn json_node(path: String, value: &ast::Value, depth: usize) -> Result<Node, Error> {
    let span = value.start()..value.end();
    check_depth(&path, &span, depth)?;
    let value = match value {
        ast::Value::StringLit(text) => Value::Text(text.value.to_string()),
        ast::Value::NumberLit(number) => Value::Number(number.value.to_owned()),
        ast::Value::BooleanLit(flag) => Value::Flag(flag.value),
        ast::Value::NullKeyword(_) => Value::Null,
        ast::Value::Array(array) => {
            let node = |item| json_node(path.clone(), item, depth + 1);
            Value::List(array.elements.iter().map(node).collect::<Result<_, _>>()?)
        }
        ast::Value::Object(object) => {
            let mut seen = std::collections::BTreeSet::new();
            let mut entries = Vec::new();
            for ast::ObjectProp { name, value, .. } in &object.properties {
                let (key, key_span) = (name.as_str(), name.start()..name.end());
                let node = json_node(child_path(&path, key), value, depth + 1)?;
                if !seen.insert(key) {
                    return Err(node.error("is given twice; keep only one"));
                }
                entries.push(Entry { key: key.to_owned(), key_span, node });
            }
            Value::Table(entries)
        }
    };
    Ok(Node { path, span, value })
}

/// Every node holds a copy of its path, so a huge key is cut short.
fn child_path(parent: &str, key: &str) -> String {
    let key = &key[..key.floor_char_boundary(64)];
    if parent.is_empty() { key.to_owned() } else { format!("{parent}.{key}") }
}

fn check_depth(path: &str, span: &Range<usize>, depth: usize) -> Result<(), Error> {
    if depth > MAX_DEPTH {
        return Err(Error::new(path, Some(span.clone()), "is nested deeper than any field goes"));
    }
    Ok(())
}
