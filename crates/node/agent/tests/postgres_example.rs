//! The PostgreSQL example takes no client before its files would outlast a power cut.

use std::process::Command;

/// Stand-ins that say what is made durable, and when. `initdb` syncs its own files.
const PROGRAMS: &str = r#"
VOLUME_DATA=$(mktemp -d); PGDATA=$VOLUME_DATA/cluster
trap 'rm -r "$VOLUME_DATA"' EXIT
initdb() { cat >/dev/null; mkdir "$2"; }
sync() { if [ -d "$1" ]; then echo "name: $(ls "$1")"; else echo "line: $(cat "$1")"; fi; }
mv() { command mv "$@"; echo renamed; }
postgres() { echo started; }
"#;

#[test]
fn its_access_rule_is_synced_before_the_rename_and_that_before_every_start() {
    let script = include_str!("../../../../examples/postgres.toml").split(r#"""""#).nth(1).unwrap();
    let twice = format!("{PROGRAMS}{script}{script}");
    let ran = Command::new("/bin/sh").args(["-ec", &twice]).output().unwrap();
    assert!(ran.status.success(), "{ran:?}");
    let first = "line: host all all all scram-sha-256\nrenamed\n";
    let every = "name: cluster\nstarted\n";
    assert_eq!(String::from_utf8_lossy(&ran.stdout), format!("{first}{every}{every}"));
}
