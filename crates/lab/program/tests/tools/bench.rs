//! The harvest benchmark from end to end, with the real HAProxy and gateway. It needs root.

use std::{fs, process::Command};

use serde_json::Value;

/// It needs nothing from the kit.
const SCENARIO: &str = r#"
    about = "A page, beside a writer"
    hosts = 1
    host_cpus = 1
    callers = 2
    warm_seconds = 2
    batch_cores = { backlog = 1, two_thirds = 0.5 }
    longest_seconds = 6
    widest = 2

    [[service]]
    name = "assets"
    program = "nginx"
    cpu = 0.2
    max_replicas = 2
    traffic = { rate = 100, low = 1 }

    [[batch]]
    name = "backup"
    share = 1
"#;

/// A busy machine may make any run void or late, so this checks what was done and not how fast.
#[test]
fn a_comparison_calibrates_and_runs_each_policy_through_its_proxies() {
    let folder = tempfile::tempdir().unwrap();
    fs::write(folder.path().join("small.toml"), SCENARIO).unwrap();
    let bench = |line: &str| {
        let mut command = Command::new(crate::PROGRAM);
        command.arg("bench").args(line.split(' ')).current_dir(&folder).output().unwrap()
    };
    let run = "run small.toml --kit=/nowhere --out=out --overlap --with-void --rounds=1";
    let ran = bench(&format!("{run} --seconds=10 --slacks=1000 --policies=idle,tailbound"));
    assert!(ran.status.success(), "{}", String::from_utf8_lossy(&ran.stderr));
    assert_eq!(bench("score out --with-void").stdout, ran.stdout);

    let files = fs::read_dir(folder.path().join("out")).unwrap().map(|it| it.unwrap().path());
    let files = files.filter(|file| file.extension().is_some_and(|ending| ending == "json"));
    let read = |file| serde_json::from_slice::<Value>(&fs::read(file).unwrap()).unwrap();
    let records = Vec::from_iter(files.map(read));
    let of = |role| Vec::from_iter(records.iter().filter(|it| it["role"].get(role).is_some()));
    assert_eq!([of("Client").len(), of("Host").len(), of("Control").len()], [2, 2, 1]);
    for client in of("Client") {
        let seconds = client["seen"]["services"][0]["seconds"].as_array().unwrap();
        let sum = |field: &str| seconds.iter().map(|it| it[field].as_u64().unwrap()).sum::<u64>();
        assert!(sum("count") > 800 && sum("failed") < sum("count"), "{client}");
        assert_eq!(client["seen"]["refusals"], Value::Array(Vec::new()));
    }
    for host in of("Host") {
        assert!(!host["seen"]["attempts"].as_array().unwrap().is_empty(), "{host}");
        // A unit writes over 80 MB, which the modelled disk cannot take faster.
        let unit = host["run"]["calibration"]["units"][0]["seconds"].as_f64().unwrap();
        assert!(unit > 0.2, "{host}");
    }

    let other = bench(&format!("{run} --seconds=6"));
    assert!(String::from_utf8_lossy(&other.stderr).contains("holds another comparison"));
}
