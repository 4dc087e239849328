//! Against plain folders that stand in for cgroups.

use tailbound_model::TaskId;

use super::*;

#[test]
fn a_quota_is_read_in_both_layouts_and_none_is_no_limit() {
    let dir = tempfile::tempdir().unwrap();
    fs::write(dir.path().join("cpu.cfs_period_us"), "100000\n").unwrap();
    for (v1, v2, limit) in [("250000", "250000", Some(Millicores(2500))), ("-1", "max", None)] {
        fs::write(dir.path().join("cpu.cfs_quota_us"), format!("{v1}\n")).unwrap();
        fs::write(dir.path().join("cpu.max"), format!("{v2} 100000\n")).unwrap();
        assert_eq!([false, true].map(|v2| cpu_quota(dir.path(), v2)), [limit; 2]);
    }
}

#[test]
fn a_job_weighs_what_its_replicas_do_together_and_is_idle_only_if_all_are_cut_to_nothing() {
    let dir = tempfile::tempdir().unwrap();
    let base = mounts::Base { dir: dir.path().into(), batch: dir.path().into(), v2: true };
    let bases = [Controller::Members, Controller::Cpu].map(|it| (it, base.clone())).into();
    let cgroups = Cgroups {
        key: "k".into(),
        cpus: "0".parse().unwrap(),
        bases,
        has_idle: true,
        usage: Default::default(),
    };
    let tasks = [1, 2].map(|id| TaskKey { task: TaskId(id), job: JobId(1), committed: true });
    let job = Node::Job { committed: true, job: JobId(1) };
    for node in tasks.map(Node::Task).into_iter().chain([job]) {
        fs::create_dir_all(cgroups.members(node)).unwrap();
        fs::write(cgroups.members(node).join("cpu.weight"), "").unwrap();
    }
    let file = |name: &str| cgroups.members(job).join(name);
    for (task, cpu, weight, idle) in
        [(0, 1, "1", "0"), (0, 0, "1", "1"), (1, 3000, "301", "0"), (0, 0, "301", "0")]
    {
        ["cpu.weight", "cpu.idle"].iter().for_each(|name| fs::write(file(name), "").unwrap());
        cgroups.resize(tasks[task], Millicores(cpu)).unwrap();
        assert_eq!(
            ["cpu.weight", "cpu.idle"].map(|name| read(file(name)).unwrap()),
            [weight, idle]
        );
    }
}
