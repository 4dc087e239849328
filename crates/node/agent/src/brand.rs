//! Finds the daemons that have left a host's tasks, where no cgroup holds them.
//!
//! Such a process has a new session and a new parent, and may have written its title over its environment.
//! But it keeps its resource limits. Linux has ignored the limit on file locks since 2.4.25, so that one
//! carries a number that names the host.

use std::{fs, io, path::Path, thread, time::Duration};

use rustix::process::{Pid, Resource, Rlimit};
use serde::{Deserialize, Serialize};
use tailbound_isolation::Isolation;

use crate::{
    folder::{self, Folder},
    keeper::Identity,
};

const POLL: Duration = Duration::from_millis(50);
const POLLS: u32 = 200;

/// What every process of one host's tasks inherits.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Brand(u64);

pub fn has_cgroups(isolation: &Isolation) -> bool {
    isolation.backend().starts_with("cgroup")
}

impl Brand {
    /// Only a host without cgroups has one.
    pub fn of(folder: &Folder, isolation: &Isolation) -> Option<Self> {
        (!has_cgroups(isolation)).then(|| Self::named(&folder.key()))
    }

    /// That of the host with this key, whatever the caller's own back end.
    pub fn named(key: &str) -> Self {
        let digest = ring::digest::digest(&ring::digest::SHA256, key.as_bytes());
        Self(digest.as_ref()[..7].iter().fold(1, |number, byte| number << 8 | u64::from(*byte)))
    }

    /// Puts it on the calling process. This fails if the agent was given a hard limit on locks.
    pub fn take_on(self) -> io::Result<()> {
        let limit = Rlimit { current: Some(self.0), ..rustix::process::getrlimit(Resource::Locks) };
        Ok(rustix::process::setrlimit(Resource::Locks, limit)?)
    }

    /// Kills every other process that has it, and returns once all have ended.
    pub fn kill_all(self) -> anyhow::Result<()> {
        for _ in 0..POLLS {
            if !self.kill_once() {
                return Ok(());
            }
            thread::sleep(POLL);
        }
        let left = Vec::from_iter(self.bearers().map(|it| it.pid));
        anyhow::ensure!(left.is_empty(), "the processes {left:?} of earlier tasks will not die");
        Ok(())
    }

    /// Kills those that have it now, and says whether there were any.
    pub fn kill_once(self) -> bool {
        let found = Vec::from_iter(self.bearers());
        found.iter().for_each(Identity::kill);
        !found.is_empty()
    }

    fn bearers(self) -> impl Iterator<Item = Identity> {
        let all = folder::numbered(Path::new("/proc")).into_iter().map(|pid| pid as u32);
        let found = all.filter(move |pid| *pid != std::process::id() && self.is_on(*pid));
        // Its id may have gone to another process before it was identified.
        (found.filter_map(|pid| Identity::of(Pid::from_raw(pid as i32)?).ok()))
            .filter(move |it| self.is_on(it.pid) && !it.has_ended())
    }

    /// Another user's process that we may not kill has none.
    fn is_on(self, pid: u32) -> bool {
        let limits = fs::read_to_string(format!("/proc/{pid}/limits")).unwrap_or_default();
        let locks = limits.lines().find_map(|line| line.strip_prefix("Max file locks"));
        locks.and_then(|it| it.split_whitespace().next()?.parse().ok()) == Some(self.0)
            && Pid::from_raw(pid as i32)
                .is_some_and(|it| rustix::process::test_kill_process(it).is_ok())
    }
}

#[cfg(test)]
mod tests {
    use std::{os::unix::process::CommandExt, process::Command};

    use super::*;

    #[test]
    fn a_daemon_is_killed_by_its_own_hosts_brand_alone() {
        let brands = [(); 2].map(|()| Brand::named(&rand::random::<u64>().to_string()));
        let daemons = brands.map(|brand| {
            let mut parent = Command::new("sh");
            parent.args(["-c", "env -i setsid sleep 600 >&- 2>&- & echo $!"]);
            // SAFETY: `take_on` takes no lock.
            let said = unsafe { parent.pre_exec(move || brand.take_on()) }.output().unwrap().stdout;
            let pid = String::from_utf8(said).unwrap().trim().parse().unwrap();
            Identity::of(Pid::from_raw(pid).unwrap()).unwrap()
        });
        let ended = brands.map(|brand| {
            brand.kill_all().unwrap();
            daemons.each_ref().map(Identity::has_ended)
        });
        assert_eq!(ended, [[true, false], [true, true]]);
    }
}
