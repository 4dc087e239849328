//! Giving the tests first call on the machine's CPUs.
//!
//! Best-effort work gets only the time that everything beside it leaves, which on a full machine is
//! none. But `cpu.idle` yields only to its siblings. Inside a cgroup of the highest weight it still
//! yields to the tests and their clusters, and to nothing else.

use std::{
    fs,
    path::{Path, PathBuf},
    sync::Mutex,
};

use tailbound_isolation::{Config, Isolation};

/// Where a host on cgroup v2 moves the processes that are in the way of its controllers.
const LEAF: &str = "tailbound-processes";

/// How many tests are running, and where they are, if this user may make cgroups.
static SHARED: Mutex<(usize, Option<Group>)> = Mutex::new((0, None));

/// While any exists, this process and those that it starts are in the cgroup.
pub struct FirstCall(());

impl FirstCall {
    pub fn take() -> Self {
        let (users, group) = &mut *SHARED.lock().unwrap();
        if *users == 0 {
            *group = Group::enter();
        }
        *users += 1;
        Self(())
    }
}

impl Drop for FirstCall {
    fn drop(&mut self) {
        let (users, group) = &mut *SHARED.lock().unwrap();
        *users -= 1;
        group.take_if(|_| *users == 0);
    }
}

struct Group {
    dir: PathBuf,
    home: PathBuf,
}

impl Group {
    fn enter() -> Option<Self> {
        let name = format!("floor-tests-{}", std::process::id());
        // On v2, opening a host lets the children of this process's cgroup have weights.
        let host = Isolation::open(&Config { key: name.clone(), cpus: None, link: None }).unwrap();
        host.teardown().unwrap();
        let (controller, file, highest) = match host.backend() {
            "cgroup v1" => ("cpu", "cpu.shares", "262144"),
            "cgroup v2" => ("", "cpu.weight", "10000"),
            _ => return None,
        };
        let home = own_cgroup(controller);
        let dir = if home.ends_with(LEAF) { home.with_file_name(name) } else { home.join(name) };
        fs::create_dir(&dir).unwrap();
        fs::write(dir.join(file), highest).unwrap();
        fs::write(dir.join("cgroup.procs"), "0").unwrap();
        Some(Self { dir, home })
    }
}

impl Drop for Group {
    fn drop(&mut self) {
        for dir in [&self.dir.join(LEAF), &self.dir] {
            for pid in fs::read_to_string(dir.join("cgroup.procs")).unwrap_or_default().lines() {
                let _exited = fs::write(self.home.join("cgroup.procs"), pid);
            }
            let _absent = fs::remove_dir(dir);
        }
    }
}

fn own_cgroup(controller: &str) -> PathBuf {
    let groups = fs::read_to_string("/proc/self/cgroup").unwrap();
    let mut groups = groups.lines().filter_map(|line| line.split_once(':')?.1.split_once(':'));
    let (list, path) = groups.find(|(list, _)| list.split(',').any(|it| it == controller)).unwrap();
    Path::new("/sys/fs/cgroup").join(list).join(&path[1..])
}
