//! The cell benchmark, with all its machines on this one.

use std::{fs, process::Command};

const SCENARIO: &str = r#"
    about = "Needs nothing from the kit"
    hosts = 1
    batch_cores = { backlog = 1, two_thirds = 0.5 }
    longest_seconds = 6
    widest = 2

    [[service]]
    name = "assets"
    program = "nginx"
    cpu = 0.2
    traffic = { promise = "p99 under 500 ms at 200 rps", low = 1, skew = 0 }

    [[batch]]
    name = "backup"
    share = 1
    unit_seconds = 5
"#;

#[test]
fn a_local_cell_serves_requests_and_runs_batch_work_on_its_own_disks() {
    let folder = tempfile::tempdir().unwrap();
    let [scenario, out] = ["small.toml", "out"].map(|name| folder.path().join(name));
    fs::write(&scenario, SCENARIO).unwrap();
    let mut bench = Command::new(crate::PROGRAM);
    bench.args(["bench", "local-cell", "--policies=tailbound", "--rounds=1", "--seconds=15"]);
    let ran = bench.arg(scenario).arg("--kit=/nowhere").arg("--out").arg(&out).output().unwrap();
    assert!(ran.status.success(), "{}", String::from_utf8_lossy(&ran.stderr));

    let seen = |role: &str| {
        let mut files = fs::read_dir(&out).unwrap().map(|entry| entry.unwrap().path());
        let file = files.find(|it| it.to_str().unwrap().ends_with(&format!("{role}.json")));
        serde_json::from_slice::<serde_json::Value>(&fs::read(file.unwrap()).unwrap()).unwrap()["seen"].take()
    };
    let (client, host) = (seen("client-0"), seen("host-0"));
    let seconds = client["services"][0]["seconds"].as_array().unwrap();
    let sum = |field: &str| seconds.iter().map(|it| it[field].as_u64().unwrap()).sum::<u64>();
    assert!(sum("count") > 2000 && sum("failed") < sum("count") / 2, "{client}");
    assert!(!host["attempts"].as_array().unwrap().is_empty(), "{host}");
    // A unit writes over 80 MB, which the modelled disk cannot take faster.
    assert!(host["references"][0]["seconds"].as_f64().unwrap() > 0.2, "{host}");
}
