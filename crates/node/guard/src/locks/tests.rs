//! Against real processes, held back with process controls.

use std::{
    os::unix::process::CommandExt,
    process::{Child, Command},
};

use tailbound_controller::Tab;
use tailbound_isolation::Config;
use tailbound_model::Resources;
use tailbound_patience::eventually_blocking as eventually;

use super::*;
use crate::{
    brake::Brake,
    freezer::{Freezer, Holds},
    stand_by,
};

const BATCH: TaskKey = TaskKey { task: TaskId(1), job: JobId(7), committed: false };
const SERVICE: TaskKey = TaskKey { task: TaskId(2), job: JobId(8), committed: true };

struct Host {
    isolation: Isolation,
    folder: PathBuf,
    children: Vec<Child>,
}

impl Host {
    fn start(name: &str) -> Self {
        let key = format!("locks-{}-{name}", std::process::id());
        let folder = std::env::temp_dir().join(format!("tailbound-{key}"));
        fs::create_dir_all(&folder).unwrap();
        let isolation =
            Isolation::open_without_cgroups(&Config { key, cpus: None, link: None }).unwrap();
        fs::write(folder.join("file"), "").unwrap();
        Self { isolation, folder, children: Vec::new() }
    }

    /// Runs a script with the file as its standard input, and waits until it has made `ready`.
    fn run(&mut self, key: TaskKey, script: &str) {
        let (task, folder) = (self.isolation.task(key), &self.folder);
        task.create(Resources::default()).unwrap();
        let file = fs::File::options().read(true).write(true).open(folder.join("file")).unwrap();
        let (joiner, mut command) = (task.joiner().unwrap(), Command::new("sh"));
        // SAFETY: `join` is async-signal-safe.
        unsafe { command.pre_exec(move || joiner.join()) };
        self.children
            .push(command.args(["-c", script]).stdin(file).current_dir(folder).spawn().unwrap());
        eventually("the script to be ready", || fs::remove_file(folder.join("ready")).is_ok());
    }

    /// The job lets go of its lock once there is a file `go`, and the service then makes `served`.
    fn with_a_service_that_waits(name: &str) -> Self {
        let mut host = Self::start(name);
        let job = "flock 0; touch ready; until [ -e go ]; do sleep 0.05; done; flock -u 0; exec sleep 600";
        host.run(BATCH, job);
        host.run(SERVICE, "touch ready; flock 0; touch served; exec sleep 600");
        host
    }

    fn is_job_stopped(&self) -> bool {
        let status = fs::read_to_string(format!("/proc/{}/status", self.children[0].id()));
        status.unwrap().contains("State:\tT")
    }

    fn is_served(&self) -> bool {
        self.folder.join("served").exists()
    }

    fn let_go(&self) {
        fs::write(self.folder.join("go"), "").unwrap();
    }
}

impl Drop for Host {
    fn drop(&mut self) {
        self.isolation.teardown().unwrap();
        self.children.iter_mut().for_each(|child| drop(child.wait()));
        fs::remove_dir_all(&self.folder).unwrap();
    }
}

#[test]
fn a_lock_that_names_no_process_of_the_job_is_found() {
    let description = "import fcntl, struct; \
        fcntl.fcntl(0, fcntl.F_OFD_SETLK, struct.pack('hhqqi4x', fcntl.F_WRLCK, 0, 0, 0, 0))";
    for (name, lock) in
        [("description", &*format!("python3 -c \"{description}\"")), ("shell", "flock 0")]
    {
        let mut host = Host::start(name);
        host.run(BATCH, &format!("{lock} && touch ready; exec sleep 600"));
        host.run(SERVICE, "touch ready; exec sleep 600");
        let mut finder = Finder::new(host.isolation.clone());
        eventually(name, || {
            let found = finder.look(&[BATCH, SERVICE], true).0.remove(&BATCH.job);
            found.is_some_and(|it| it.lock.held && it.lock.victim == SERVICE.job)
        });
    }
}

#[test]
fn a_lock_that_is_kept_spares_its_job_only_once_a_service_asks_for_it() {
    let mut host = Host::start("kept");
    host.run(BATCH, "flock -s 0 && touch ready; exec sleep 600");
    host.run(SERVICE, "touch ready; until [ -e go ]; do sleep 0.05; done; flock 0");
    let mut finder = Finder::new(host.isolation.clone());
    let mut is_spared = || finder.look(&[BATCH, SERVICE], true).0.contains_key(&BATCH.job);
    eventually("the lock to be found", &mut is_spared);
    eventually("the job to be throttled as usual", || !is_spared());
    host.let_go();
    eventually("the job to be spared", is_spared);
}

#[test]
fn a_freeze_is_put_off_until_the_job_has_let_go_of_a_lock_that_is_waited_for() {
    let host = Host::with_a_service_that_waits("brake");
    let (freezer, _) = Freezer::of(Holds::new(host.isolation.clone())).unwrap();
    let mut brake = Brake::new(host.isolation.batch_job(BATCH.job), &freezer);
    let mut finder = Finder::new(host.isolation.clone());
    eventually("the service to wait", || {
        brake.sharing = finder.look(&[BATCH, SERVICE], true).0.remove(&BATCH.job);
        brake.sharing.as_ref().is_some_and(|it| it.is_in_the_way(false))
    });
    brake.freeze();
    assert!(brake.is_thawed() && brake.freeze_at.is_some());
    host.let_go();
    eventually("the service to get the lock", || host.is_served());
    eventually("the job to be frozen", || {
        brake.tend(tailbound_transport::clock::now());
        host.is_job_stopped()
    });
}

#[test]
fn the_keeper_lets_go_of_a_job_until_it_has_let_go_of_the_lock_and_then_stops_it_for_good() {
    let host = Host::with_a_service_that_waits("keeper");
    let (began, stopped_since) = (Instant::now(), std::cell::Cell::new(Instant::now()));
    let stands = |time| {
        thread::sleep(time);
        if began.elapsed() > Duration::from_secs(3) {
            host.let_go();
        }
        if !host.is_served() || !host.is_job_stopped() {
            stopped_since.set(Instant::now());
        }
        assert!(began.elapsed() < Duration::from_secs(60), "it is still paced");
        stopped_since.get().elapsed() < Duration::from_secs(2)
    };
    stand_by(&host.isolation, &host.folder.join("speeds"), |_| false, stands).unwrap();
}

#[test]
fn the_keeper_lets_a_stopping_task_run_in_every_cycle_whatever_it_uses() {
    let mut host = Host::start("stopping");
    host.run(BATCH, "touch ready; while :; do :; done");
    let speeds = host.folder.join("speeds");
    let idle = tailbound_controller::Use { cpu: 0.002, ..<_>::default() };
    let idle = Tab { speed: Some(idle), ..Tab::default() };
    crate::speeds::save(&speeds, &[(BATCH.job, idle)].into()).unwrap();
    // It runs in each of these waits, of which a job that owes for what it used would have one or two.
    let (cycles, ran) = (std::cell::Cell::new(0), std::cell::Cell::new(0));
    let stands = |time| {
        let is_turn = time == Duration::from_millis(60);
        thread::sleep(time);
        cycles.set(cycles.get() + u32::from(is_turn));
        ran.set(ran.get() + u32::from(is_turn && !host.is_job_stopped()));
        cycles.get() < 8
    };
    stand_by(&host.isolation, &speeds, |task| task == BATCH.task, stands).unwrap();
    assert_eq!(ran.get(), 8);
}

#[test]
fn the_keeper_lifts_the_caps_that_a_guard_left_on_a_stopping_task_and_no_others() {
    let mut host = Host::start("capped");
    host.run(BATCH, "touch ready; exec sleep 600");
    let (pid, all) = (host.children[0].id(), host.isolation.cpus().clone());
    host.isolation.batch_job(BATCH.job).set_cores(Some(1)).unwrap();
    for (is_stopping, cpus) in [(false, all.last(1)), (true, all)] {
        stand_by(&host.isolation, &host.folder.join("speeds"), |_| is_stopping, |_| false).unwrap();
        let status = std::fs::read_to_string(format!("/proc/{pid}/status")).unwrap();
        assert!(status.contains(&format!("Cpus_allowed_list:\t{cpus}\n")), "{status}");
    }
}

#[test]
fn the_keeper_holds_a_job_to_its_saved_debt_once_its_stopping_task_has_gone() {
    let (mut host, leaver) = (Host::start("gone"), TaskKey { task: TaskId(3), ..BATCH });
    host.run(BATCH, "touch ready; exec sleep 600");
    host.run(leaver, "touch ready; exec sleep 600");
    let speeds = host.folder.join("speeds");
    crate::speeds::save(&speeds, &[(BATCH.job, Tab { debt: 600.0, ..Tab::default() })].into())
        .unwrap();
    let (child, turns) = (Mutex::new(host.children.pop()), Mutex::new(0));
    let stands = |time| {
        if time == Duration::from_millis(60) {
            *turns.lock() += 1;
            if let Some(mut child) = child.lock().take() {
                eventually("the job to run", || !host.is_job_stopped());
                host.isolation.task(leaver).kill().unwrap();
                child.wait().unwrap();
                eventually("the task to go", || host.isolation.task(leaver).is_empty().unwrap());
            } else {
                eventually("the job to miss its turn", || host.is_job_stopped());
            }
        }
        thread::sleep(time);
        *turns.lock() < 4
    };
    stand_by(&host.isolation, &speeds, |task| task == leaver.task, stands).unwrap();
}

#[test]
fn a_lock_that_this_process_holds_is_listed_and_its_file_is_open() {
    let file = fs::File::open(std::env::current_exe().unwrap()).unwrap();
    file.lock_shared().unwrap();
    let (pid, text) = (std::process::id(), fs::read_to_string("/proc/locks").unwrap());
    let inode = file.metadata().unwrap().ino();
    let is_own = |lock: &Lock| lock.pid == Some(pid) && lock.file.2 == inode;
    let lock = text.lines().filter_map(parse).find(is_own).unwrap();
    assert!(!lock.waits && !lock.is_exclusive);
    assert!(held_by(pid).any(|held| held == lock));
    assert!(open_files(pid).any(|open| open.2 == inode));
    let waiter = Lock { pid: None, file: (254, 10, 1234), is_exclusive: true, waits: true };
    assert_eq!(parse("1: -> OFDLCK ADVISORY  WRITE -1 fe:0a:1234 0 EOF"), Some(waiter));
}

#[test]
fn the_machines_locks_are_not_stopped_for_a_job_that_locks_only_its_own_file() {
    let mut host = Host::start("own");
    host.run(SERVICE, "flock 0; touch ready; exec sleep 600");
    host.run(BATCH, "exec 0>own; flock 0; touch ready; exec sleep 600");
    let finder = Finder::new(host.isolation.clone());
    assert!(!finder.needs_the_list(&[BATCH, SERVICE]));
    let other = TaskKey { task: TaskId(3), ..SERVICE };
    host.run(other, "exec 0<own; touch ready; exec sleep 600");
    eventually("the file to be shared", || finder.needs_the_list(&[BATCH, SERVICE, other]));
}
