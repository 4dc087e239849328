//! A job's entries in `/etc/passwd` and `/etc/group`, without which `initdb`, `ssh` and many
//! runtimes refuse to start.

use crate::keeper::Launch;

/// The names of the two files in `/etc`, each with the line that names the task's user there.
///
/// The line goes first, so that a job called `redis` finds itself by name too.
pub fn entries(launch: &Launch, user: u32) -> [(&'static str, String); 2] {
    let name = launch.job_name.name();
    let home = launch.environment.get("HOME").map(|home| home.expose());
    // The file has no way to escape its separators, and everyone in the task may read it.
    let is_plain = |home: &&str| {
        !home.contains([':', '\n']) && launch.secrets.iter().all(|secret| secret.expose() != *home)
    };
    let home = home.filter(is_plain).unwrap_or("/");
    [
        ("passwd", format!("{name}:x:{user}:{user}::{home}:/bin/sh\n")),
        ("group", format!("{name}:x:{user}:\n")),
    ]
}
