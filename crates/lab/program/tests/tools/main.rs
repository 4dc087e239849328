//! The lab's tools from end to end. They need root, and outside programs that `.ci/run` installs.

mod bench;
mod chaos;
#[path = "../fault_run/mod.rs"]
mod fault_run;
mod recovery;
mod scale;

const PROGRAM: &str = env!("CARGO_BIN_EXE_tailbound-lab");

#[test]
fn a_word_that_is_both_a_tool_and_a_client_command_is_the_tool_only_after_lab() {
    let help = |line: &str| {
        let output = std::process::Command::new(PROGRAM).args(line.split(' ')).output().unwrap();
        String::from_utf8(output.stdout).unwrap()
    };
    assert!(help("lab scale --help").contains("soak"));
    assert!(help("scale --help").contains("<JOB>"));
}
