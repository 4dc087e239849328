//! Reads and writes a job's `fetch`.

use percent_encoding::percent_decode_str;
use serde_json::json;
use tailbound_model::Fetch;
use url::Url;

use crate::{
    Error, fields,
    files::inner_path,
    limits::{MAX_SHORT_ENTRIES, MAX_URL_BYTES},
    tree::{Node, Value},
};

const ARCHIVES: [&str; 4] = [".tar", ".tar.gz", ".tgz", ".zip"];
const OTHER_ARCHIVES: [&str; 6] = [".tar.xz", ".txz", ".tar.zst", ".tar.bz2", ".tbz2", ".7z"];

pub(crate) fn fetches(node: &Node) -> Result<Vec<Fetch>, Error> {
    let mut fetches = Vec::<Fetch>::new();
    for item in node.items(MAX_SHORT_ENTRIES)? {
        let next = fetch(item)?;
        if fetches.iter().any(|other| other.to == next.to && !(other.unpack && next.unpack)) {
            return Err(item.error(format!("two downloads go to {:?}; give one a `to`", next.to)));
        }
        fetches.push(next);
    }
    Ok(fetches)
}

fn fetch(node: &Node) -> Result<Fetch, Error> {
    let lacks = |what: &str| {
        node.error(format!("needs {what}; write {{ url = \"https://...\", sha256 = \"...\" }}"))
    };
    if !matches!(node.value, Value::Table(_)) {
        return Err(lacks("a URL and a digest"));
    }
    let fetch = node.fields(fields::FETCH)?;
    let url = fetch.read("url", url)?.ok_or_else(|| lacks("a `url`"))?;
    let sha256 = fetch.read("sha256", |node| node.parse(digest))?;
    let sha256 = sha256.ok_or_else(|| lacks("the digest that `sha256sum FILE` prints"))?;

    let name = url.path().rsplit('/').next().unwrap_or_default();
    let name = percent_decode_str(name).decode_utf8_lossy();
    let ends_in = |endings: &[&str]| endings.iter().any(|it| name.to_lowercase().ends_with(it));
    let unpack = fetch.read("unpack", |node| node.flag(" or false"))?;
    if unpack != Some(false) && ends_in(&OTHER_ARCHIVES) {
        return Err(node.error(
            "only .tar, .tar.gz, .tgz and .zip can be unpacked; add unpack = false to get the file as it is",
        ));
    }
    let unpack = unpack.unwrap_or(ends_in(&ARCHIVES));
    let written = fetch.read("to", Node::short_text)?.unwrap_or(".");
    let to = match !unpack && (written == "." || written.ends_with('/')) {
        true if name.is_empty() => Err("its URL names no file; give one as `to`".into()),
        true => inner_path(&format!("{written}/{name}")),
        false => inner_path(written),
    };
    let to = to.map_err(|cause| fetch.get("to").unwrap_or(node).error(cause))?;
    Ok(Fetch { url: url.into(), sha256, to, unpack })
}

/// The messages quote nothing, since a URL may hold a password.
fn url(node: &Node) -> Result<Url, Error> {
    match Url::parse(node.verbatim()?.trim()) {
        Ok(url) if url.as_str().len() > MAX_URL_BYTES => {
            Err(node.error(format!("is too long; the limit is {MAX_URL_BYTES} bytes")))
        }
        Ok(url) if matches!(url.scheme(), "http" | "https") => Ok(url),
        _ => Err(node.error(
            "expected a URL that begins with https:// or http://; give a file of your own in `files`",
        )),
    }
}

/// Also takes a whole line of `sha256sum`, and a registry's `sha256:` prefix.
fn digest(text: &str) -> Result<String, &'static str> {
    let text = text.split_whitespace().next().unwrap_or_default().to_lowercase();
    match text.trim_start_matches("sha256:") {
        hex if hex.len() == 64 && hex.bytes().all(|it| it.is_ascii_hexdigit()) => Ok(hex.into()),
        _ => Err("expected the 64 hex digits that `sha256sum FILE` prints"),
    }
}

pub(crate) fn to_json(Fetch { url, sha256, to, unpack }: &Fetch) -> serde_json::Value {
    let to = if to.is_empty() { "." } else { to };
    json!({"url": url, "sha256": sha256, "to": to, "unpack": unpack})
}
