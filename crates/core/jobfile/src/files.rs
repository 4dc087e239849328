//! Reads and writes a job's `files`.

use std::{collections::BTreeMap, path::Path};

use base64::{Engine, engine::general_purpose::STANDARD as BASE64};
use serde_json::json;
use sha2::{Digest, Sha256};
use tailbound_model::{Contents, Name};

use crate::{
    Error, fields,
    limits::{MAX_FILES, MAX_FILES_BYTES, MAX_TEXT_BYTES},
    tree::{Entry, Node, Value},
};

const FORMS: &str = "write { text = \"...\" }, { from = \"path\" } or { secret = \"name\" }";
/// What Linux allows for one name in a path.
const MAX_NAME_BYTES: usize = 255;

/// Reads the file that a `from` names, or says why it cannot. One byte past
/// [`MAX_FILES_BYTES`] is enough for the job to be refused.
pub type ReadFile<'a> = &'a dyn Fn(&str) -> Result<Vec<u8>, String>;

/// Puts what each `from` names in its place, as `text` or `base64`, and has `fill` complete each
/// such text that has `expand`.
pub(crate) fn embed(
    root: &mut Node,
    read: ReadFile,
    mut fill: impl FnMut(&mut Node) -> Result<(), Error>,
) -> Result<(), Error> {
    let files = root.entries_mut().iter_mut().filter(|field| field.key == "files");
    for file in files.flat_map(|files| files.node.entries_mut()).take(MAX_FILES) {
        let Some(from) = source(&file.node)?.filter(|(key, _)| *key == "from") else { continue };
        let bytes = from.1.parse(read)?;
        let (key, text) = encode(&bytes);
        let expands = expands(&file.node)?;
        for entry in file.node.entries_mut().iter_mut().filter(|entry| entry.key == "from") {
            (entry.key, entry.node.value) = (key.into(), Value::Text(text.clone()));
            if expands {
                fill(&mut entry.node)?;
            }
        }
    }
    Ok(())
}

fn expands(file: &Node) -> Result<bool, Error> {
    Ok(file.fields(fields::FILE)?.read("expand", |it| it.flag(" or false"))? == Some(true))
}

/// The one field that gives a file its contents.
fn source(file: &Node) -> Result<Option<(&'static str, &Node)>, Error> {
    if !matches!(file.value, Value::Table(_)) {
        return Ok(None);
    }
    let fields = file.fields(fields::FILE)?;
    let keys = ["text", "from", "base64", "secret"].into_iter();
    let mut given = keys.filter_map(|key| Some((key, fields.get(key)?)));
    Ok(given.next().filter(|_| given.next().is_none()))
}

/// `check_expanded` looks at each text in which variables expand.
pub(crate) fn files(
    node: &Node,
    check_expanded: impl Fn(&Node) -> Result<(), Error>,
) -> Result<BTreeMap<String, Contents>, Error> {
    let (mut files, mut total) = (BTreeMap::<String, Contents>::new(), 0);
    for entry in node.entries(MAX_FILES)? {
        let path = inner_path(&entry.key).map_err(|cause| entry.key_error(cause))?;
        if path.is_empty() || entry.key.ends_with('/') {
            return Err(entry.key_error("needs a file's name, such as \"conf/app.conf\""));
        }
        let is_within = |inner: &str, outer: &str| Path::new(inner).starts_with(outer);
        if let Some(other) = files.keys().find(|it| is_within(it, &path) || is_within(&path, it)) {
            return Err(entry.key_error(format!("clashes with the file {other:?}; rename one")));
        }
        let contents = contents(entry, &check_expanded)?;
        total += match &contents {
            Contents::Bytes(bytes) => bytes.len(),
            Contents::Expanded(text) => text.len(),
            Contents::Secret(_) => 0,
        };
        if total > MAX_FILES_BYTES {
            return Err(entry.key_error(format!(
                "a job's files may have {} KiB together; serve large ones over HTTP, and `fetch` them",
                MAX_FILES_BYTES >> 10
            )));
        }
        files.insert(path, contents);
    }
    Ok(files)
}

fn contents(
    file: &Entry,
    check_expanded: impl Fn(&Node) -> Result<(), Error>,
) -> Result<Contents, Error> {
    let Some((key, node)) = source(&file.node)? else {
        return Err(file.node.error(format!("needs exactly one source; {FORMS}")));
    };
    match (key, expands(&file.node)?) {
        ("text", true) => check_expanded(node).and(Ok(Contents::Expanded(node.verbatim()?.into()))),
        ("text", false) => Ok(Contents::Bytes(node.verbatim()?.into())),
        ("from", _) => Err(node.error(
            "is read by the `tailbound` command, never by a server; send the contents as `text` or `base64`",
        )),
        (_, true) => Err(node.error("is a secret or not UTF-8 text, so nothing expands in it; remove `expand`")),
        ("base64", _) => {
            let text = String::from_iter(node.verbatim()?.split_whitespace());
            BASE64.decode(text).map(Contents::Bytes).map_err(|_| node.error("is not valid base64"))
        }
        // The error must not repeat the value, which may be the secret itself.
        _ => match node.verbatim()?.trim().parse::<Name>() {
            Ok(name) => Ok(Contents::Secret(name.to_string())),
            Err(_) => Err(node.error("expected the name of a secret; see `tailbound secret set`")),
        },
    }
}

/// Refuses `app.conf = { text = "..." }`, which TOML reads as a file `app` with a field `conf`.
pub(crate) fn check_dotted_names(root: &Node) -> Result<(), Error> {
    let inside = |node| Node::entries(node, usize::MAX).unwrap_or_default();
    let files = inside(root).iter().filter(|field| field.key == "files");
    for file in files.flat_map(|files| inside(&files.node)) {
        let is_table = |field: &&Entry| matches!(field.node.value, Value::Table(_));
        if let Some(ending) = inside(&file.node).iter().find(is_table) {
            let name = crate::error::quoted(&format!("{}.{}", file.key, ending.key));
            return Err(file.key_error(format!("a name with a dot needs quotes, as in {name}")));
        }
    }
    Ok(())
}

/// A path that stays inside the working folder, with no `.` or doubled `/`. The folder itself is empty.
pub(crate) fn inner_path(text: &str) -> Result<String, String> {
    let names = Vec::from_iter(text.split('/').filter(|name| !matches!(*name, "" | ".")));
    if text.starts_with('/') || names.contains(&"..") {
        return Err(
            "must lie in the task's working folder; write a path with no leading / or ..".into()
        );
    }
    if text.contains(|it: char| it.is_control() || it == '\\') {
        return Err("has a backslash or a control character; separate folders with /".into());
    }
    if text.len() > MAX_TEXT_BYTES || names.iter().any(|name| name.len() > MAX_NAME_BYTES) {
        return Err(format!(
            "is too long; a path has at most {MAX_TEXT_BYTES} bytes, and a name {MAX_NAME_BYTES}"
        ));
    }
    Ok(names.join("/"))
}

/// The field in which JSON carries these bytes, and its value. A control character would take six bytes.
fn encode(bytes: &[u8]) -> (&'static str, String) {
    let is_plain =
        |text: &&str| !text.contains(|it: char| it.is_control() && !"\t\r\n".contains(it));
    match str::from_utf8(bytes).ok().filter(is_plain) {
        Some(text) => ("text", text.into()),
        None => ("base64", BASE64.encode(bytes)),
    }
}

pub(crate) fn to_json(contents: &Contents) -> serde_json::Value {
    match contents {
        Contents::Bytes(bytes) => serde_json::Value::from_iter([encode(bytes)]),
        Contents::Expanded(text) => json!({"text": text, "expand": true}),
        Contents::Secret(name) => json!({"secret": name}),
    }
}

/// The same for a reader, who gets the size and digest of a binary file.
pub(crate) fn to_summary(contents: &Contents) -> serde_json::Value {
    match (contents, to_json(contents)) {
        (Contents::Bytes(bytes), json) if json.get("text").is_none() => {
            json!({"bytes": bytes.len(), "sha256": hex::encode(Sha256::digest(bytes))})
        }
        (_, json) => json,
    }
}
