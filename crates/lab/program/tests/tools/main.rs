//! The lab's tools from end to end. They need root, and outside programs that `.ci/run` installs.

mod bench;
mod chaos;

const PROGRAM: &str = env!("CARGO_BIN_EXE_tailbound-lab");
