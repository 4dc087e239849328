//! Starting and ending a watch.

use std::{
    ffi::OsString,
    fmt, io,
    os::{fd::AsFd, unix::process::CommandExt},
    path::PathBuf,
    process::{Child, Command, ExitStatus},
    sync::{Arc, mpsc},
    thread::JoinHandle,
    time::Duration,
};

use anyhow::{Context, bail};
use tailbound_controller::Guaranteed;
use tailbound_guard::Lone;
use tailbound_isolation::{CpuSet, Isolation, Lent, NamedCgroup, Tap, Undo};
use tailbound_model::{Promise, SpanFilter};
use tailbound_transport::{clock, vital};

use crate::{
    Choice, Report, Subject, census,
    control::{Control, spellings},
    service::Service,
    warden::Warden,
};

/// Reports that may wait for their reader. Later ones are skipped, and the last has the totals.
const MAX_REPORTS: usize = 16;

/// What to watch, and what may be done for it.
#[derive(Clone, Debug)]
pub struct Config {
    /// The service.
    pub service: Choice,
    /// What it is judged by.
    pub promise: Promise,
    /// The requests that do not count.
    pub exclude: Vec<String>,
    /// The cgroups of batch work.
    pub batch: Vec<PathBuf>,
    /// Whether those are really limited.
    pub enforce: bool,
    /// A program and its arguments, to run as batch work that is limited. It may be empty.
    pub command: Vec<OsString>,
    /// Where the records of changed limits are kept.
    pub state_dir: PathBuf,
}

/// An error in what the user has asked for, as opposed to one of the machine.
#[derive(Debug)]
pub struct Mistake(pub String);

impl fmt::Display for Mistake {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.0)
    }
}

impl std::error::Error for Mistake {}

/// A watch that is under way. If it is dropped, the warden puts the limits back.
pub struct Watch {
    /// What it watches.
    pub subject: Subject,
    /// One each second, until there is nothing left to watch.
    pub reports: tokio::sync::mpsc::Receiver<Report>,
    stop: mpsc::Sender<()>,
    control: JoinHandle<anyhow::Result<Report>>,
    command: Option<Child>,
}

impl Watch {
    /// Returns once every request is being counted.
    pub fn start(config: Config) -> anyhow::Result<Self> {
        if let Err(error) = Tap::open(1) {
            bail!(
                "{error}. Requests are timed by their packets: run this as root, or with CAP_NET_RAW"
            );
        }
        let service = Service::find(&config.service)?;
        let jobs = find_jobs(&config, &service)?;
        let limited = jobs.iter().filter(|(_, is_enforced)| *is_enforced);
        let claimed = limited.flat_map(|(job, _)| job.folders().map(Into::into)).collect();
        let undo = (config.enforce || !config.command.is_empty())
            .then(|| Undo::begin(&config.state_dir, claimed).map(Arc::new))
            .transpose()
            .map_err(as_root)?;
        let started = Self::start_with(config, service, jobs, undo.clone());
        started.inspect_err(|_| undo.iter().for_each(|undo| drop(undo.end())))
    }

    fn start_with(
        config: Config,
        service: Service,
        mut jobs: Vec<(NamedCgroup, bool)>,
        undo: Option<Arc<Undo>>,
    ) -> anyhow::Result<Self> {
        let warden = undo.clone().map(Warden::start).transpose();
        let mut warden = warden.context("cannot start the process that puts limits back")?;
        let mut joiner = None;
        if let Some(undo) = undo.as_ref().filter(|_| !config.command.is_empty()) {
            let name =
                format!("tailbound-watch-{}-{}", std::process::id(), clock::now().0 % 1_000_000);
            let cgroup = NamedCgroup::make(&name, undo).map_err(as_root)?;
            cgroup.check_controls()?;
            joiner = Some(cgroup.joiner()?);
            jobs.push((cgroup, true));
        }
        let (pids, subject) = (service.pids(), service.subject());
        let cpus = CpuSet::of_processes(&pids).map_or_else(CpuSet::allowed, Ok)?;
        let lent = Arc::new(Lent::new(pids, jobs, undo.clone()));
        lent.check_access().map_err(as_root)?;

        let ((stop, stopped), (ready, is_ready)) = (mpsc::channel(), mpsc::channel());
        let (sender, reports) = tokio::sync::mpsc::channel(MAX_REPORTS);
        let settings = config.clone();
        let control = vital::thread("watch", move || {
            let last = begin(settings, service, lent, cpus).and_then(|(control, findings)| {
                let _waits = ready.send(());
                control.run((&stopped, &findings), &mut warden, &sender)
            });
            let ended = undo.map_or(Ok(()), |undo| undo.end());
            warden.into_iter().for_each(Warden::dismiss);
            ended.context("not every limit was put back: run `tailbound unthrottle`").and(last)
        })?;
        let mut watch = Self { subject, reports, stop, control, command: None };
        if is_ready.recv().is_err() {
            return Err(watch.finish().expect_err("it ends unready only by an error"));
        }
        match joiner.map(|joiner| launch(&config.command, joiner)).transpose() {
            Ok(command) => watch.command = command,
            Err(error) => return watch.finish().and(Err(error)),
        }
        Ok(watch)
    }

    /// How the command has ended, if there is one and it has.
    pub fn command_status(&mut self) -> Option<ExitStatus> {
        self.command.as_mut()?.try_wait().ok()?
    }

    /// Puts every limit back, ends the command, and gives the last report.
    pub fn finish(self) -> anyhow::Result<Report> {
        drop(self.stop);
        self.control.join().expect("it is vital")
    }
}

/// Whether this process was started with SIGHUP ignored.
pub fn ignores_hangups() -> bool {
    // SAFETY: with no new action it changes nothing, and writes only to `action`, for which zeros are valid.
    unsafe {
        let mut action: libc::sigaction = std::mem::zeroed();
        libc::sigaction(libc::SIGHUP, std::ptr::null(), &raw mut action);
        action.sa_sigaction == libc::SIG_IGN
    }
}

fn as_root(error: tailbound_isolation::Error) -> anyhow::Error {
    match error.os_error() {
        Some(libc::EACCES | libc::EPERM | libc::EROFS) => anyhow::anyhow!(
            "{error}. To limit batch work, run this as root, with /sys/fs/cgroup writable"
        ),
        _ => error.into(),
    }
}

/// The cgroups that were named, each with whether it is to be limited. This changes nothing.
fn find_jobs(config: &Config, service: &Service) -> anyhow::Result<Vec<(NamedCgroup, bool)>> {
    let find = || {
        let each = config.batch.iter().map(|path| Ok((NamedCgroup::find(path)?, config.enforce)));
        each.collect::<tailbound_isolation::Result<Vec<_>>>().map_err(|it| Mistake(it.to_string()))
    };
    if !config.batch.is_empty() && service.holders.is_empty() {
        bail!(
            "cannot find the service's processes, to make sure that --batch holds none of them: run \
             this as root, in the host's PID namespace"
        );
    }
    census::check_apart(&Lent::new(service.pids(), find()?, None))?;
    let jobs = find()?;
    for (place, (job, _)) in jobs.iter().enumerate() {
        job.check_controls().map_err(|error| Mistake(error.to_string()))?;
        let overlaps = |(other, _): &&(NamedCgroup, bool)| {
            job.folders().any(|a| other.folders().any(|b| a.starts_with(b) || b.starts_with(a)))
        };
        if let Some((other, _)) = jobs[..place].iter().find(overlaps) {
            bail!(Mistake(format!(
                "the cgroups {other} and {job} overlap. Give only the outer one"
            )));
        }
    }
    Ok(jobs)
}

/// Moves the calling thread to the service's namespace, and starts measuring there.
fn begin(
    config: Config,
    service: Service,
    lent: Arc<Lent>,
    cpus: CpuSet,
) -> anyhow::Result<(Control, mpsc::Receiver<census::Finding>)> {
    service.namespace.enter()?;
    let (subject, count) = (service.subject(), cpus.count());
    let spec = Guaranteed {
        job: Lent::SERVICE.job,
        name: subject.name.parse().unwrap_or_else(|_| "service".parse().expect("it is a name")),
        targets: config.promise.targets.clone(),
        started: clock::now(),
        warmup: Duration::ZERO,
        promised: true,
    };
    let exclude = config.exclude.iter().flat_map(|it| spellings(it)).collect();
    let filter = SpanFilter { exclude, ..SpanFilter::default() };
    let groups = (lent.clone(), Isolation::lent(lent.clone(), cpus));
    let lone = Lone::start(groups, spec, (&service.ports, &service.bound), &filter)?;
    let control = Control::new(lone, &lent, subject, (config.promise, config.exclude), count);
    let (found, findings) = mpsc::channel();
    vital::thread("census", move || census::run(service, &lent, &found))?;
    Ok((control, findings))
}

/// Its output goes to standard error, which leaves standard output to the reports.
fn launch(words: &[OsString], joiner: tailbound_isolation::Joiner) -> anyhow::Result<Child> {
    let mut command = Command::new(&words[0]);
    command.args(&words[1..]).stdout(io::stderr().as_fd().try_clone_to_owned()?);
    // SAFETY: joining is async-signal-safe.
    unsafe { command.pre_exec(move || joiner.join()) };
    let failed = |error| Mistake(format!("cannot run {}: {error}", words[0].display()));
    Ok(command.spawn().map_err(failed)?)
}
