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
fn a_job_weighs_what_its_replicas_do_together_even_if_one_is_marked_idle() {
    let dir = tempfile::tempdir().unwrap();
    let base = mounts::Base {
        dir: dir.path().into(),
        batch: dir.path().into(),
        v2: true,
        is_whole: false,
    };
    let bases = [Controller::Members, Controller::Cpu].map(|it| (it, base.clone())).into();
    let cgroups = Cgroups {
        key: "k".into(),
        cpus: "0".parse().unwrap(),
        bases,
        has_idle: true,
        marked: Default::default(),
        usage: Default::default(),
        alarms: Default::default(),
    };
    let tasks = [1, 2].map(|id| TaskKey { task: TaskId(id), job: JobId(1), committed: true });
    let job = Node::Job { committed: true, job: JobId(1) };
    for node in tasks.map(Node::Task).into_iter().chain([job]) {
        fs::create_dir_all(cgroups.members(node)).unwrap();
        fs::write(cgroups.members(node).join("cpu.weight"), "").unwrap();
    }
    for (task, cpu, last, weight) in
        [(0, 1, false, "1"), (0, 250, true, "25"), (1, 3000, false, "325"), (0, 500, false, "350")]
    {
        let own = Node::Task(tasks[task]);
        let files =
            [(job, "cpu.weight"), (job, "cpu.idle"), (own, "cpu.idle"), (own, "cpu.weight")]
                .map(|(node, name)| cgroups.members(node).join(name));
        files.iter().for_each(|file| fs::write(file, "").unwrap());
        cgroups.resize(tasks[task], Millicores(cpu), last).unwrap();
        let held = [0, 1, 2].map(|it| read(&files[it]).unwrap());
        assert_eq!(held, [weight, "0", if last { "1" } else { "0" }]);
        if last {
            // As the kernel has it.
            fs::write(&files[3], "0").unwrap();
        }
    }
}
