//! A task's `record` file, in which one agent leaves it to the next.

use std::{fs, io, path::Path};

use serde::{Deserialize, Serialize};
use tailbound_lifecycle::{Memo, Ports};
use tailbound_model::Secret;

use crate::folder;

/// Raise it, and keep a reader for the last one, whenever a released agent's record changes.
const FORMAT: u8 = 2;

/// It is stored before each launch, so no process is ever without one.
#[derive(Serialize, Deserialize)]
pub struct Record<M = Memo> {
    pub memo: M,
    /// Chosen at the first launch, and kept across restarts.
    pub ports: Option<Ports>,
    /// Names the task to the span receiver.
    pub token: Secret,
}

#[derive(Serialize, Deserialize)]
struct MemoOfFormat1 {
    assignment: tailbound_format1::wire::TaskAssignment,
    attempt: u32,
    ready: bool,
    verdict: Option<tailbound_format1::wire::Ending>,
}

impl Record {
    pub fn load(path: &Path) -> io::Result<Self> {
        let bytes = fs::read(path)?;
        match folder::decode_as::<Record<MemoOfFormat1>>(1, &bytes) {
            // As the servers carry their jobs over, so that the task is still the one they assign.
            Ok(old) => Ok(tailbound_format1::carry_over(&old)),
            Err(_) => folder::decode_as(FORMAT, &bytes),
        }
    }

    pub fn store(&self, path: &Path) -> io::Result<()> {
        folder::replace(path, folder::encode_as(FORMAT, self))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::folder::Setup;

    /// Written by an agent of version 0.1.0. A task that is not recognised is started a second time.
    #[test]
    fn a_record_and_a_setup_of_format_1_are_read_whole() {
        let stored = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/format-1");
        let Record { memo, ports, .. } = Record::load(&stored.join("record")).unwrap();
        let job = r#"
            name = "web"
            command = ["tailbound", "lab", "service"]
            promise = "p99 under 500 ms at 10 rps"
            ready = { http = "/ready" }
            ports = { admin = 0 }
            env = { MODE = "live" }
            secrets = { WORD = "word" }"#;
        assert_eq!(memo.assignment.template, tailbound_jobfile::from_toml(job).unwrap().template);
        assert_eq!(memo.assignment.secrets["WORD"].expose(), "hunter22");
        assert_eq!((memo.attempt, memo.ready, memo.verdict), (1, true, None));
        assert_eq!(ports.unwrap().main, 26950);

        let setup: Setup = folder::load(&stored.join("setup")).unwrap();
        assert!(setup.cluster.starts_with("-----BEGIN") && setup.otlp_port >= 20_000);
    }
}
