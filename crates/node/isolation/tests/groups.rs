//! The same behaviour from the best back end that this user has, and from process controls.

use std::{
    fs,
    os::unix::process::CommandExt,
    path::{Path, PathBuf},
    process::{Child, Command},
    thread::sleep,
    time::Duration,
};

use tailbound_isolation::{Config, Home, Isolation, Result, TaskGroup, TaskKey};
use tailbound_model::{JobId, Memory, Millicores, Resources, TaskId};
use tailbound_patience::eventually_blocking as eventually;

const BATCH: TaskKey = TaskKey { task: TaskId(1), job: JobId(7), committed: false };
const SERVICE: TaskKey = TaskKey { task: TaskId(2), job: JobId(8), committed: true };
const SIZE: Resources = Resources { cpu: Millicores(500), memory: Memory::mib(64) };
/// Two processes, one of them busy.
const SPIN: &str = "sleep 600 & while :; do :; done";

type Open = fn(&Config) -> Result<Isolation>;

struct Host {
    isolation: Isolation,
    config: Config,
    children: Vec<Child>,
}

impl Host {
    fn open(open: Open, name: &str) -> Self {
        let config =
            Config { key: format!("test-{}-{name}", std::process::id()), cpus: None, link: None };
        Self { isolation: open(&config).unwrap(), config, children: Vec::new() }
    }

    fn start(&mut self, key: TaskKey, script: &str) -> TaskGroup {
        let group = self.isolation.task(key);
        group.create(SIZE).unwrap();
        let (joiner, mut command) = (group.joiner().unwrap(), Command::new("sh"));
        // SAFETY: `join` is async-signal-safe.
        unsafe { command.pre_exec(move || joiner.join()) };
        self.children.push(command.args(["-c", script]).spawn().unwrap());
        group
    }
}

impl Drop for Host {
    fn drop(&mut self) {
        self.isolation.teardown().unwrap();
        self.children.iter_mut().for_each(|child| drop(child.wait()));
    }
}

fn runs(group: &TaskGroup) -> bool {
    let before = group.cpu_time().unwrap();
    sleep(Duration::from_millis(300));
    group.cpu_time().unwrap() > before
}

fn allowed_cpus(pid: u32) -> String {
    let status = fs::read_to_string(format!("/proc/{pid}/status")).unwrap();
    status.lines().find_map(|line| line.strip_prefix("Cpus_allowed_list:")).unwrap().trim().into()
}

fn knobs_touch_only_batch_work_and_tasks_are_found_again(open: Open, name: &str) {
    let mut host = Host::open(open, name);
    let (batch, service) = (host.start(BATCH, SPIN), host.start(SERVICE, SPIN));
    eventually("both have forked", || {
        [&batch, &service].iter().all(|g| g.pids().unwrap().len() == 2)
    });
    eventually("the batch task runs", || runs(&batch));

    let (job, cpus) = (host.isolation.batch_job(BATCH.job), host.isolation.cpus().clone());
    job.set_cores(Some(1)).unwrap();
    job.set_cpu_quota(Some(Millicores(500))).unwrap();
    job.set_disk_rate(Some(1 << 20)).unwrap();
    assert_eq!(allowed_cpus(host.children[0].id()), cpus.last(1).to_string());
    assert_eq!(allowed_cpus(host.children[1].id()), cpus.to_string());
    job.set_cores(None).unwrap();

    job.set_frozen(true).unwrap();
    eventually("the batch task stands still", || !runs(&batch));
    eventually("the service runs", || runs(&service));

    let again = open(&host.config).unwrap();
    assert_eq!(again.tasks(), [SERVICE, BATCH]);
    assert!(again.task(BATCH).remove().is_err());
    eventually("the frozen task is killed", || {
        again.task(BATCH).kill().unwrap();
        batch.is_empty().unwrap()
    });
    eventually("its group is removed", || batch.remove().is_ok());
    assert_eq!(again.tasks(), [SERVICE]);

    again.teardown().unwrap();
    assert!(service.is_empty().unwrap() && again.tasks().is_empty());
}

#[test]
fn with_the_best_back_end() {
    knobs_touch_only_batch_work_and_tasks_are_found_again(Isolation::open, "best");
}

#[test]
fn with_process_controls() {
    knobs_touch_only_batch_work_and_tasks_are_found_again(Isolation::open_without_cgroups, "plain");
}

#[test]
fn a_task_over_its_memory_is_killed_or_the_gap_is_reported() {
    let mut host = Host::open(Isolation::open, "memory");
    if host.isolation.missing_controls().iter().any(|gap| gap.contains("memory limits")) {
        assert_eq!(host.start(SERVICE, "true").oom_kills(), 0);
        return;
    }
    let hog = host.start(SERVICE, "head -c 200000000 /dev/zero | tail");
    eventually("the kernel kills it", || hog.oom_kills() > 0);
    assert_eq!(hog.ran_out_of_own_memory(), Some(true));
    let adopted = Isolation::open(&host.config).unwrap().task(SERVICE);
    adopted.adopt(host.children[0].id()).unwrap();
    // Only cgroup v2 remembers it.
    let is_v1 = fs::read_to_string("/proc/self/cgroup").unwrap().contains(":memory:");
    assert_eq!(adopted.ran_out_of_own_memory(), (!is_v1).then_some(true));
}

/// A cgroup beneath this process's, as a unit's would be elsewhere. It is not made yet.
struct Holder {
    dir: PathBuf,
    name: PathBuf,
}

impl Holder {
    /// `None` without a writable v2 tree.
    fn beside(host: &Host, name: &str) -> Option<Self> {
        let name = format!("{}-{name}", host.config.key);
        let dir = host.isolation.task(SERVICE).unified_dir()?.ancestors().nth(3)?.join(&name);
        let own = fs::read_to_string("/proc/self/cgroup").unwrap();
        let own = own.lines().find_map(|line| line.strip_prefix("0::")).unwrap();
        Some(Self { dir, name: Path::new(own.trim_end_matches("tailbound-processes")).join(name) })
    }

    fn holds(&self, group: &TaskGroup) -> bool {
        group.unified_dir().is_some_and(|dir| dir.starts_with(&self.dir))
    }
}

impl Drop for Holder {
    fn drop(&mut self) {
        let _ = fs::remove_dir(self.dir.join("tailbound-processes"));
        let _ = fs::remove_dir(&self.dir);
    }
}

fn open_at(home: &Home, name: &str) -> Host {
    let key = format!("test-{}-{name}", std::process::id());
    let config = Config { key, cpus: None, link: None };
    Host { isolation: Isolation::open_at(&config, home).unwrap(), config, children: Vec::new() }
}

#[test]
fn named_cgroups_are_used_whether_or_not_they_are_there_and_after_they_were_removed() {
    let plain = Host::open(Isolation::open, "unnamed");
    let [Some(batch), Some(committed)] = ["b", "c"].map(|it| Holder::beside(&plain, it)) else {
        return;
    };
    let home = Home::own().with_batch(Some(&batch.name)).with_committed(Some(&committed.name));
    let mut host = open_at(&home, "named");
    let gaps = host.isolation.missing_controls();
    for (holder, key) in [(&batch, BATCH), (&committed, SERVICE)] {
        let task = host.isolation.task(key).unified_dir().unwrap();
        let class = task.ancestors().nth(2).unwrap();
        fs::remove_dir(class).and_then(|()| fs::remove_dir(&holder.dir)).unwrap();
    }
    assert!(batch.holds(&host.start(BATCH, "exec sleep 600")));
    assert!(committed.holds(&host.start(SERVICE, "exec sleep 600")));
    assert_eq!(host.isolation.missing_controls(), gaps);
    assert_eq!(Isolation::open_at(&host.config, &home).unwrap().tasks(), [SERVICE, BATCH]);
}

#[test]
fn tasks_that_began_without_the_batch_cgroup_are_found_once_it_is_there() {
    let mut host = Host::open(Isolation::open, "late");
    let Some(batch) = Holder::beside(&host, "b") else { return };
    host.start(BATCH, "exec sleep 600");
    fs::create_dir(&batch.dir).unwrap();
    let again =
        Isolation::open_at(&host.config, &Home::own().with_batch(Some(&batch.name))).unwrap();
    let tasks = again.tasks();
    again.teardown().unwrap();
    assert_eq!(tasks, [BATCH]);
}

#[test]
fn a_batch_cgroup_that_lacks_a_controller_serves_and_one_that_cannot_be_used_is_an_error() {
    let plain = Host::open(Isolation::open, "whole");
    let Some(outer) = Holder::beside(&plain, "b") else { return };
    let batch = Holder { dir: outer.dir.join("inner"), name: outer.name.join("inner") };
    fs::create_dir_all(&batch.dir).unwrap();
    let _on_v1 = fs::write(outer.dir.join("cgroup.subtree_control"), "+cpu +memory +pids");
    let home = Home::own().with_batch(Some(&batch.name));
    let mut host = open_at(&home, "lacking");
    assert!(batch.holds(&host.start(BATCH, "exec sleep 600")));
    let config = host.config.clone();
    drop(host);

    fs::write(batch.dir.join("cgroup.max.descendants"), "0").unwrap();
    let refused = Isolation::open_at(&config, &home).map(|it| it.backend());
    Isolation::open(&config).and_then(|left| left.teardown()).unwrap();
    assert!(refused.unwrap_err().to_string().contains("inner"));
}

#[test]
fn a_teardown_leaves_nothing_in_the_temporary_folder() {
    let mut host = Host::open(Isolation::open_without_cgroups, "tidy");
    host.start(BATCH, "true");
    let key = host.config.key.clone();
    let has_folder = || {
        let mut entries = fs::read_dir(std::env::temp_dir()).unwrap().flatten();
        entries.any(|entry| entry.file_name().to_string_lossy().ends_with(&key))
    };
    assert!(has_folder());
    drop(host);
    assert!(!has_folder());
}

/// The v1 trees of these controllers get a cgroup with the holder's name, if that is beneath this process's.
fn in_v1_trees(holder: &Holder, controllers: [&str; 2]) -> Vec<Holder> {
    let own = fs::read_to_string("/proc/self/cgroup").unwrap();
    let make = |line: &str| {
        let (list, path) = line.split_once(':')?.1.split_once(':')?;
        let wanted = list.split(',').any(|it| controllers.contains(&it));
        let dir = PathBuf::from(format!("/sys/fs/cgroup/{list}{}", holder.name.display()));
        (wanted && holder.name.parent() == Some(Path::new(path))).then_some(())?;
        fs::create_dir(&dir).ok()?;
        for file in ["cpuset.cpus", "cpuset.mems"].into_iter().filter(|it| dir.join(it).exists()) {
            fs::write(dir.join(file), fs::read(dir.with_file_name(file)).unwrap()).unwrap();
        }
        Some(Holder { dir, name: holder.name.clone() })
    };
    own.lines().filter_map(make).collect()
}

#[test]
fn a_process_that_starts_while_a_v1_batch_cgroup_is_gone_uses_it_as_the_others_do() {
    let plain = Host::open(Isolation::open, "hybrid");
    let Some(batch) = Holder::beside(&plain, "b") else { return };
    let holders = in_v1_trees(&batch, ["cpu", "cpuset"]);
    let home = Home::own().with_batch(Some(&batch.name));
    let agent = open_at(&home, "v1");
    let class = format!("tailbound-{}-batch", agent.config.key);
    for Holder { dir, .. } in &holders {
        fs::remove_dir(dir.join(&class)).and_then(|()| fs::remove_dir(dir)).unwrap();
    }
    let mut keeper = open_at(&home, "v1");
    agent.isolation.task(BATCH).create(SIZE).unwrap();
    keeper.start(BATCH, "exec sleep 600");
    let groups = fs::read_to_string(format!("/proc/{}/cgroup", keeper.children[0].id())).unwrap();
    let beneath = batch.name.join(class);
    assert_eq!(groups.matches(beneath.to_str().unwrap()).count(), holders.len() + 1, "{groups}");
    assert_eq!(keeper.isolation.missing_controls(), agent.isolation.missing_controls());
    for idle in holders.iter().filter_map(|it| fs::read_to_string(it.dir.join("cpu.idle")).ok()) {
        assert_eq!(idle.trim(), "1");
    }
}

#[test]
fn a_kill_for_a_limit_above_the_task_is_not_its_own() {
    let mut host = Host::open(Isolation::open, "above");
    if host.isolation.missing_controls().iter().any(|gap| gap.contains("memory limits")) {
        return;
    }
    let (cached, go) =
        (tempfile::NamedTempFile::new_in("/var/tmp").unwrap(), tempfile::tempdir().unwrap());
    // Its page cache touches its own limit first.
    let script = format!(
        "head -c 100000000 /dev/zero > {}; touch {1}/full; until [ -e {1}/go ]; do sleep 0.05; done; \
         head -c 50000000 /dev/zero | tail",
        cached.path().display(),
        go.path().display()
    );
    let task = host.start(BATCH, &script);
    eventually("it has written", || go.path().join("full").exists());
    let groups = fs::read_to_string(format!("/proc/{}/cgroup", host.children[0].id())).unwrap();
    let path_in = |tree| groups.lines().find_map(|line| Some(line.split_once(tree)?.1));
    let limit = match path_in(":memory:") {
        Some(own) => format!("/sys/fs/cgroup/memory{own}/../memory.limit_in_bytes"),
        None => format!("/sys/fs/cgroup{}/../memory.max", path_in("0::").unwrap()),
    };
    cached.as_file().sync_all().unwrap();
    fs::write(limit, "30000000").unwrap();
    let adopted = Isolation::open(&host.config).unwrap().task(BATCH);
    adopted.adopt(host.children[0].id()).unwrap();
    fs::write(go.path().join("go"), "").unwrap();
    eventually("the kernel kills it", || task.oom_kills() > 0);
    assert_eq!([task, adopted].map(|it| it.ran_out_of_own_memory()), [Some(false); 2]);
}
