//! The harvest benchmark from end to end, with the real `ip`, `tc` and `nft`. It needs root.

use std::{fs, process::Command};

use crate::PROGRAM;

/// The target is so loose, and the delay so long, that the verdicts do not depend on the machine.
const SCENARIO: &str = r#"
    name = "trial"
    about = "One promise that is easy to keep, and one that cannot be kept."
    hosts = 1
    service = [
        { name = "easy", flags = "", promise = "p50 < 900ms at 50 rps", cpu = 0.1 },
        { name = "slow", flags = "--delay 30ms", promise = "p50 < 20ms at 50 rps", cpu = 0.1 },
    ]
    batch = [{ name = "upload", flags = "--kind network" }]
"#;

#[test]
fn a_run_judges_tailbound_and_a_rival_and_leaves_no_link() {
    let dir = tempfile::tempdir().unwrap();
    fs::write(dir.path().join("trial.toml"), SCENARIO).unwrap();
    let cpus = tailbound_isolation::CpuSet::allowed().unwrap().to_string();
    // The ports of higher lanes are among those that clusters and their tasks pick from.
    let lane = (std::process::id() % 36 + 10).to_string();
    let lab = |line: &str| {
        let mut command = Command::new(PROGRAM);
        let output = command.args(line.split(' ')).current_dir(&dir).output().unwrap();
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        String::from_utf8(output.stdout).unwrap()
    };

    let flags = format!("--seconds 3 --alone-seconds 1 --cpus {cpus} --lane {lane}");
    let printed = lab(&format!("lab bench run trial.toml --policy tailbound,floor {flags}"));
    assert_eq!(printed.matches("- easy holds").count(), 2, "{printed}");
    assert_eq!(printed.matches("- slow BROKEN").count(), 2, "{printed}");
    assert_eq!(lab("lab bench score --detail"), printed);
    // Unlike /sys/class/net, this lists the links of the test's own network namespace.
    let links = fs::read_to_string("/proc/self/net/dev").unwrap();
    assert!(!links.contains(&format!("tb-bench{lane}:")), "{links}");
}
