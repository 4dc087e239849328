//! Reads a service's routes on the gateways.

use percent_encoding::percent_decode_str;
use tailbound_model::{Name, Protocol, Route, Template};

use crate::{
    Error,
    error::quoted,
    fields,
    tree::{Node, Value},
};

const MAX_ROUTES: usize = 32;
const MAX_HOST_BYTES: usize = 253;
const MAX_PATH_BYTES: usize = 256;

pub(crate) fn routes(node: &Node, template: &Template) -> Result<Vec<Route>, Error> {
    let mut routes = node.items(MAX_ROUTES)?.iter().map(route).collect::<Result<Vec<_>, _>>()?;
    if !routes.is_empty() && template.calling.protocol == Some(Protocol::Tcp) {
        return Err(node.error("gateways route HTTP and gRPC, but `protocol` is \"tcp\""));
    }
    routes.sort();
    match routes.windows(2).find(|it| (&it[0].host, &it[0].path) == (&it[1].host, &it[1].path)) {
        Some(same) => Err(node.error(format!("has {} twice; keep one", same[0]))),
        None => Ok(routes),
    }
}

fn route(node: &Node) -> Result<Route, Error> {
    let missing = || node.error("needs a host name; write { host = \"shop.example\" }");
    if !matches!(node.value, Value::Table(_)) {
        return Err(missing());
    }
    let route = node.fields(fields::EXPOSE)?;
    Ok(Route {
        host: route.read("host", |node| node.parse(host))?.ok_or_else(missing)?,
        path: route.read("path", |node| node.parse(path))?.unwrap_or_else(|| "/".into()),
        tls: route.read("tls", |it| secret(it.verbatim()?.trim()).map_err(|fix| it.error(fix)))?,
    })
}

fn host(text: &str) -> Result<String, String> {
    let is_label = |label: &str| {
        (1..=63).contains(&label.len())
            && label.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_".contains(&byte))
    };
    let ascii = idna::domain_to_ascii(text).unwrap_or_default();
    let name = ascii.strip_suffix('.').unwrap_or(&ascii);
    if name.len() <= MAX_HOST_BYTES && name.split('.').all(is_label) {
        return Ok(name.into());
    }
    let causes = [
        ("://", "leave out the scheme; `tls` turns HTTPS on"),
        ("/", "give the path as `path`"),
        (":", "leave out the port, which is the gateway's"),
        ("*", "there are no wildcards, so list a route for each name"),
    ];
    let cause = causes.iter().find(|(sign, _)| text.contains(sign));
    let fix = cause.map_or("write one such as \"shop.example\"", |(_, fix)| fix);
    Err(format!("{} is not a host name; {fix}", quoted(text)))
}

fn path(text: &str) -> Result<String, String> {
    let prefix = text.strip_suffix("/*").unwrap_or(text);
    let mut path = String::new();
    for written in prefix.split('/').filter(|segment| !segment.is_empty()) {
        let is_special = |it: char| it.is_control() || "/\\;?#*%{}".contains(it);
        let is_plain =
            |it: &str| !it.contains(is_special) && !matches!(it, "." | "..") && it.trim() == it;
        let segment = percent_decode_str(written).decode_utf8().ok().filter(|it| is_plain(it));
        path += "/";
        path += &segment.ok_or_else(|| {
            format!("cannot have {} in it; write a plain prefix such as \"/api\"", quoted(written))
        })?;
    }
    match path.len() {
        0 => Ok("/".into()),
        1..=MAX_PATH_BYTES => Ok(path),
        _ => Err(format!("has at most {MAX_PATH_BYTES} bytes")),
    }
}

/// The message quotes nothing, since the text may be the key itself.
fn secret(text: &str) -> Result<String, &'static str> {
    match text.parse::<Name>() {
        Ok(_) if !matches!(text, "true" | "false") => Ok(text.into()),
        _ => Err("takes the name of a secret that holds the certificate and its key, as \
                  `cat cert.pem key.pem | tailbound secret set NAME` makes; leave it out for plain HTTP"),
    }
}
