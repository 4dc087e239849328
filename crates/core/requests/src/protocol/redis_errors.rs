//! Whose fault an error of Redis's is.

use super::Blame;

/// The codes of errors that are the service's.
const SERVICES: &str = "OOM LOADING BUSY MISCONF READONLY CLUSTERDOWN MASTERDOWN TRYAGAIN NOREPLICAS \
    NOMASTERLINK NOGOODSLAVE IOERR DENIED";
/// The codes of those that blame the caller, as a 404 does, or send it elsewhere.
const CALLERS: &str = "MOVED ASK REDIRECT NOSCRIPT WRONGTYPE NOAUTH WRONGPASS NOPERM NOPROTO BUSYGROUP \
    NOGROUP BUSYKEY NOKEY NOTBUSY CROSSSLOT EXECABORT UNBLOCKED INVALIDOBJ";

/// Either may have the code `ERR`, and then only its words tell. Before version 7, so has any
/// error of a command in a script.
const SERVICES_WORDS: [&str; 10] = [
    "max number of clients",
    "out of memory",
    "internal",
    "timed out",
    "backend",
    "upstream",
    "connection refused",
    "script killed",
    "oom command",
    "read only replica",
];
const CALLERS_WORDS: [&str; 33] = [
    "unknown",
    "unsupported",
    "unrecognized",
    "unbalanced",
    "wrong",
    "syntax",
    "invalid",
    "protocol error",
    "no such",
    "not found",
    "not exist",
    "to exist",
    "already exists",
    "is not a",
    "not valid",
    "not compatible",
    "out of range",
    "overflow",
    "produce nan",
    "negative",
    "exceeds maximum allowed",
    "must ",
    "should ",
    "at least",
    "can't be",
    "can't execute",
    "cannot be",
    "can not be",
    "without",
    "are the same",
    "id specified",
    "error compiling",
    "subcommand",
];

/// `None` for an error that is not known.
pub(super) fn blame(error: &[u8]) -> Option<Blame> {
    let error = String::from_utf8_lossy(error);
    let (code, text) = error.split_once(' ').unwrap_or((&error, ""));
    // What is quoted is the caller's own text.
    let text = text.split(" '").next().unwrap_or_default().to_ascii_lowercase();
    let fits = |codes: &str, words: &[&str]| match code {
        "ERR" => words.iter().any(|word| text.contains(word)),
        _ => codes.split(' ').any(|it| it == code),
    };
    match fits(SERVICES, &SERVICES_WORDS) {
        true => Some(Blame::Service),
        false => fits(CALLERS, &CALLERS_WORDS).then_some(Blame::Caller),
    }
}
