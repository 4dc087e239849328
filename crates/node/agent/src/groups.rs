//! Opens a host's groups, and ends the processes of a host that has lost its records of them.

use std::{path::Path, thread, time::Duration};

use rustix::process::Pid;
use tailbound_isolation::{Brand, Config, Home, Isolation};
use tailbound_model::TaskId;

use crate::{
    folder::{self, Folder},
    keeper::{self, Identity},
    launch,
    record::Record,
};

const POLL: Duration = Duration::from_millis(50);
const POLLS: u32 = 200;

pub fn has_cgroups(isolation: &Isolation) -> bool {
    isolation.backend().starts_with("cgroup")
}

/// Every process of a host opens them this way, so none depends on its own environment.
pub fn open(folder: &Folder, config: &Config, home: &Home) -> anyhow::Result<Isolation> {
    let isolation = Isolation::open_with_records(config, home, &folder.sessions())?;
    if has_cgroups(&isolation) {
        return Ok(isolation);
    }
    // Release 0.5.0 kept its records in the temporary folder, and branded nothing.
    for task in folder::numbered(&folder.tasks()).into_iter().map(TaskId) {
        if let Some(main) = keeper::launched(folder, task).filter(|it| !it.process.has_ended())
            && let Ok(Some(Record { memo, .. })) = Record::load(&folder.record(task))
        {
            isolation.task(launch::key(task, &memo.assignment)).adopt(main.process.pid)?;
        }
    }
    Ok(isolation)
}

/// Kills every other process with the brand of the host that has this key, and returns once all have ended.
pub fn kill_branded(key: &str) -> anyhow::Result<()> {
    for _ in 0..POLLS {
        let found = branded(key);
        if found.is_empty() {
            return Ok(());
        }
        found.iter().for_each(Identity::kill);
        thread::sleep(POLL);
    }
    let left = Vec::from_iter(branded(key).iter().map(|it| it.pid));
    anyhow::ensure!(left.is_empty(), "the processes {left:?} of earlier tasks will not die");
    Ok(())
}

pub fn branded(key: &str) -> Vec<Identity> {
    let brand = Brand::named(key);
    let all = folder::numbered(Path::new("/proc")).into_iter().map(|pid| pid as u32);
    let found = all.filter(|pid| *pid != std::process::id() && brand.task_of(*pid).is_some());
    // Its id may have gone to another process before it was identified.
    (found.filter_map(|pid| Identity::of(Pid::from_raw(pid as i32)?).ok()))
        .filter(|it| brand.task_of(it.pid).is_some() && !it.has_ended())
        .collect()
}

#[cfg(test)]
pub mod tests {
    use std::{os::unix::process::CommandExt, process::Command};

    use super::*;

    /// A process that has the brand of `key`, and has lost its parent.
    pub fn daemon(key: &str) -> Identity {
        let (mut parent, brand) = (Command::new("sh"), Brand::named(key));
        parent.args(["-c", "env -i setsid sleep 600 >&- 2>&- & echo $!"]);
        // SAFETY: `put_on` takes no lock.
        unsafe { parent.pre_exec(move || brand.put_on(None, TaskId(1))) };
        let pid = String::from_utf8(parent.output().unwrap().stdout).unwrap();
        Identity::of(Pid::from_raw(pid.trim().parse().unwrap()).unwrap()).unwrap()
    }

    #[test]
    fn a_daemon_is_killed_by_its_own_hosts_brand_alone() {
        let keys = [(); 2].map(|()| rand::random::<u64>().to_string());
        let daemons = keys.each_ref().map(|key| daemon(key));
        let ended = keys.map(|key| {
            kill_branded(&key).unwrap();
            daemons.each_ref().map(Identity::has_ended)
        });
        assert_eq!(ended, [[true, false], [true, true]]);
    }
}
