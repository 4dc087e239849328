//! Real programs as a scenario's services and batch jobs.

use std::{
    fs::{self, Permissions},
    io,
    net::SocketAddr,
    os::unix::fs::PermissionsExt,
    path::Path,
};

use tempfile::TempDir;

/// The services that a scenario's `command` finds in the folder `{programs}`.
const BUILT_IN: [(&str, &str); 2] = [
    ("api.py", include_str!("../programs/api.py")),
    ("web.js", include_str!("../programs/web.js")),
];

/// Schedulers give their tasks different locales, and `sort` takes half as long again in some.
const PRELUDE: &str = "set -o pipefail; export LC_ALL=C TMPDIR=$PWD";

/// Writes them to a new folder that any user can read.
pub(crate) fn unpack(scratch: &Path) -> io::Result<TempDir> {
    let dir = TempDir::new_in(scratch)?;
    fs::set_permissions(dir.path(), Permissions::from_mode(0o755))?;
    BUILT_IN.iter().try_for_each(|(name, text)| fs::write(dir.path().join(name), text))?;
    Ok(dir)
}

/// The words of a service's command.
pub(crate) fn service(command: &str, programs: &Path) -> Vec<String> {
    let programs = programs.display().to_string();
    command.split_whitespace().map(|word| word.replace("{programs}", &programs)).collect()
}

/// Runs the shell command `unit` over and over, `copies` at a time. Each run that succeeds is one
/// unit of work.
pub(crate) fn repeated(unit: &str, copies: u32, name: &str, meter: SocketAddr) -> Vec<String> {
    let (ip, port) = (meter.ip(), meter.port());
    let script = format!(
        "{PRELUDE}; for copy in $(seq {copies}); do (id=$SRANDOM; while {{ {unit}; }}; do \
         printf '%s' \"$id $((++done)) {name}\" >/dev/udp/{ip}/{port}; done) & done; wait -n; exit 1"
    );
    ["bash".to_owned(), "-c".to_owned(), script].into()
}

/// Runs `unit` once, as the job with this number in a stream.
pub(crate) fn once(unit: &str, number: u64, name: &str, meter: SocketAddr) -> Vec<String> {
    let (ip, port) = (meter.ip(), meter.port());
    let script = format!(
        "{PRELUDE}; copy={number}; {{ {unit}; }} && \
         printf '%s' \"$SRANDOM 1 {name}\" >/dev/udp/{ip}/{port}"
    );
    ["bash".to_owned(), "-c".to_owned(), script].into()
}
