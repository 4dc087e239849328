//! Reads whom a job calls, and how it may be called.

use tailbound_model::{Calling, JobRef, Protocol, Template};

use crate::{
    Error,
    error::quoted,
    template::set,
    tree::{Fields, Node},
};

/// The environment variable that holds the address of `job`.
pub fn address_variable(job: &JobRef) -> String {
    let name = job.as_str().to_ascii_uppercase();
    format!("ADDRESS_{}", name.replace(|it: char| !it.is_ascii_alphanumeric(), "_"))
}

/// What `${ADDRESS_DB.host}` and `${ADDRESS_DB.port}` stand for, given that variable and its address.
pub fn address_parts(variable: &str, address: &str) -> [(String, String); 2] {
    let (host, port) = address.rsplit_once(':').unwrap_or_default();
    [("host", host), ("port", port)].map(|(part, it)| (format!("{variable}.{part}"), it.into()))
}

pub(crate) fn calling(job: &Fields) -> Result<Calling, Error> {
    Ok(Calling {
        calls: job.read("calls", calls)?.unwrap_or_default(),
        protocol: job.read("protocol", |node| node.parse(protocol))?,
        idempotent: job.read("idempotent", |node| set(node, pattern))?.unwrap_or_default(),
    })
}

/// Refuses `idempotent` where the router sees no requests.
pub(crate) fn check(job: &Fields, template: &Template) -> Result<(), Error> {
    let is_opaque = template.protocol() == Protocol::Tcp && !template.calling.idempotent.is_empty();
    match job.get("idempotent").filter(|_| is_opaque) {
        Some(node) => Err(node
            .error("has no effect on plain TCP; add protocol = \"http\" or protocol = \"grpc\"")),
        None => Ok(()),
    }
}

fn calls(node: &Node) -> Result<Vec<JobRef>, Error> {
    let jobs = set(node, |text| text.parse::<JobRef>().map_err(|cause| cause.to_string()))?;
    for (at, job) in jobs.iter().enumerate() {
        let variable = address_variable(job);
        if let Some(other) = jobs[..at].iter().find(|other| address_variable(other) == variable) {
            return Err(node.error(format!("`{other}` and `{job}` would both set {variable}")));
        }
    }
    Ok(jobs)
}

fn protocol(text: &str) -> Result<Protocol, String> {
    match text.to_lowercase().as_str() {
        "http" => Ok(Protocol::Http),
        "grpc" => Ok(Protocol::Grpc),
        "tcp" => Ok(Protocol::Tcp),
        "https" | "tls" => Err("the router does not read TLS; write \"tcp\"".into()),
        _ => Err(format!("expected \"http\", \"grpc\" or \"tcp\", not {}", quoted(text))),
    }
}

/// `/path`, `METHOD /path` or `package.Service/Method`, any of which may end in `*`; or `*` alone.
fn pattern(text: &str) -> Result<String, String> {
    if text.trim_end_matches('*').contains('*') {
        return Err("`*` only matches an ending; write a pattern such as \"GET /items/*\"".into());
    }
    // A router that ignored a condition would allow more than the pattern says.
    let has_condition = |part: &str| {
        let inside = |open, close| Some(part.strip_prefix(open)?.split_once(close)?.0);
        let kind = (inside('{', '}').and_then(|it| Some(it.split_once([':', '='])?.1)))
            .or(inside('<', '>').and_then(|it| Some(it.split_once(':')?.0)));
        kind.is_some_and(|kind| !["int", "path", "str", "string"].contains(&kind))
            || part.starts_with(':') && part.contains('(')
    };
    if let Some(part) = text.replace(":[^/]+}", "}").split('/').find(|part| has_condition(part)) {
        return Err(format!(
            "the router cannot check the condition in {}; write {{id}} for an ID, or {{name:[^/]+}} for any text",
            quoted(part)
        ));
    }
    let is_method = |word: &str| word.bytes().all(|byte| byte.is_ascii_alphabetic());
    match text.split_whitespace().collect::<Vec<_>>()[..] {
        ["*"] => Ok("/*".into()),
        [method, "*"] if is_method(method) => Ok(format!("{} /*", method.to_uppercase())),
        [method, path] if is_method(method) && path.starts_with('/') => {
            Ok(format!("{} {path}", method.to_uppercase()))
        }
        [path] if path.contains('/') => Ok(path.into()),
        _ => Err(format!(
            "expected a pattern such as \"GET /*\" or \"shop.Cart/Get\", not {}",
            quoted(text)
        )),
    }
}
