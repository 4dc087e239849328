//! What each task holds on the host: its record, ports, working folder, group and log.

use std::{
    collections::BTreeMap,
    fs::{self, DirBuilder},
    io::ErrorKind,
    os::unix::fs::DirBuilderExt,
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, ensure};
use tailbound_guard::{Guard, Watched};
use tailbound_hierarchy::FleetTime;
use tailbound_isolation::{Isolation, TaskGroup, TaskKey};
use tailbound_lifecycle::{Company, Exit, Lack, Memo, Overrun, Ports, Reached};
use tailbound_model::{JobId, Memory, Millicores, Mono, Resources, Secret, TaskId};
use tailbound_transport::clock;
use tailbound_wire::{Assignment, Notice, Seal, VolumeId};
use tokio::sync::{Semaphore, oneshot};

use crate::{
    container,
    delivery::secrets,
    disk::{Holder, Shortage},
    folder::{self, Folder},
    keeper::{self, Aftermath, Launch},
    launch::{self, Launcher},
    logs::{self, Retention},
    ports::{Claim, PortRange},
    probe::Owner,
    record::Record,
    router::Router,
    spent::Spent,
    stopping, tree,
    volumes::{Opened, Survey, Volumes},
};

/// Begins the name of a folder that is being deleted.
const DISCARDED: &str = "discarded-";

/// The folders that may be deleted at once.
static DELETIONS: Semaphore = Semaphore::const_new(4);

struct Tenant {
    record: Record,
    group: TaskGroup,
    claims: Vec<Claim>,
    watched: bool,
    overrun: Overrun,
    /// The CPU weight that its group is known to have, and whether it comes last.
    weight: Option<(Millicores, bool)>,
    weight_failing: bool,
    /// Of its latest launch, if its keeper saw that end.
    aftermath: Option<Aftermath>,
    /// Whether it is being ended for what it holds on the disk.
    overflowing: bool,
    /// The most CPU time that was seen of it, where that goes with its processes.
    cpu_seen: Duration,
    /// By its launches that have ended, if it is best-effort.
    spent: Spent,
    /// Whether it was launched ahead, and has not begun. Nothing of it is measured meanwhile.
    is_held: bool,
    /// Whether this agent has seen a process of it.
    has_run: bool,
    /// Whether its volumes have been told of the end of its latest launch.
    is_closed: bool,
}

/// Every task that has been launched on this host and not yet forgotten.
pub struct Residents {
    folder: Folder,
    isolation: Isolation,
    guard: Guard,
    launcher: Launcher,
    residents: BTreeMap<TaskId, Tenant>,
    /// Groups from before this agent that no record explains.
    strays: Vec<TaskGroup>,
    retention: Retention,
    volumes: Volumes,
    router: Router,
}

impl Residents {
    /// Takes over what earlier agents left.
    pub fn recover(
        folder: Folder,
        records: BTreeMap<TaskId, Record>,
        isolation: Isolation,
        guard: Guard,
        launcher: Launcher,
        (volumes, router): (Volumes, Router),
    ) -> anyhow::Result<Self> {
        [folder.tasks(), folder.all_logs()]
            .iter()
            .flat_map(|it| discarded_in(it))
            .for_each(discard);
        for task in folder::numbered(&folder.tasks()).into_iter().map(TaskId) {
            if !records.contains_key(&task) {
                secrets::remove(&folder, task);
                discard(folder.task(task));
            }
        }
        let mut residents = BTreeMap::new();
        for (task, record) in records {
            let ports = record.ports.iter().flat_map(|p| p.named.values().chain([&p.main]));
            let claims = ports.filter_map(|port| Claim::exactly(*port).ok()).collect();
            let group = isolation.task(launch::key(task, &record.memo.assignment));
            if let Some(main) = keeper::launched(&folder, task).filter(|it| !it.process.has_ended())
            {
                group.adopt(main.process.pid)?;
            }
            let spent = Spent::load(&folder.spent(task), record.sum, record.memo.attempt);
            let tenant = Tenant::new(record, group, claims);
            residents.insert(task, Tenant { spent, ..tenant });
        }
        let known = |key| residents.values().any(|resident| resident.group.key() == key);
        let strays = isolation.try_tasks()?.into_iter().filter(|key| !known(*key));
        let strays = strays.map(|key| isolation.task(key)).collect();

        let mut retention = Retention::default();
        for task in folder::numbered(&folder.all_logs()).into_iter().map(TaskId) {
            if !residents.contains_key(&task) {
                retention.retire(clock::now(), folder.logs(task), false);
            }
        }
        for entry in fs::read_dir(folder.all_work()).into_iter().flatten().flatten() {
            if !residents.keys().any(|task| folder.work(*task) == entry.path()) {
                discard(entry.path());
            }
        }
        container::remove_strays(folder.clone());
        Ok(Self {
            folder,
            isolation,
            guard,
            launcher,
            residents,
            strays,
            retention,
            router,
            volumes,
        })
    }

    pub fn memos(&self) -> impl Iterator<Item = (TaskId, &Memo)> {
        self.residents.iter().map(|(task, resident)| (*task, &resident.record.memo))
    }

    pub fn ports(&self, task: TaskId) -> Option<&Ports> {
        self.residents.get(&task)?.record.ports.as_ref()
    }

    /// How many ports a launch could get now, up to `most`.
    pub fn free_ports(&self, most: usize) -> usize {
        Vec::from_iter((0..most).map_while(|_| Claim::any(self.launcher.ports).ok())).len()
    }

    /// The best-effort tasks that could be ended for room, and what is about to be deleted anyway.
    pub fn holders(&self) -> (Vec<Holder>, Vec<Holder>) {
        let parents = [self.folder.all_work(), self.folder.all_logs()];
        let folders = parents.iter().flat_map(|it| discarded_in(it)).collect();
        let deleted = Holder { task: TaskId(0), job: JobId(0), folders, processes: Vec::new() };
        let (mut holders, mut leaving) = (Vec::new(), vec![deleted]);
        for resident in self.residents.values().filter(|it| !it.group.key().committed) {
            let is_over = !resident.watched && resident.record.memo.verdict.is_some();
            let list = if resident.overflowing || is_over { &mut leaving } else { &mut holders };
            list.push(self.holder(resident));
        }
        (holders, leaving)
    }

    /// What a best-effort task that has exited holds, and what its keeper saw then.
    pub fn footprint(&self, task: TaskId) -> Option<(Holder, Aftermath)> {
        let resident = self.residents.get(&task).filter(|it| !it.group.key().committed)?;
        Some((self.holder(resident), resident.aftermath?))
    }

    pub fn user(&self, task: TaskId) -> Option<u32> {
        self.launcher.user(&self.residents.get(&task)?.record.memo.assignment)
    }

    fn holder(&self, resident: &Tenant) -> Holder {
        let TaskKey { task, job, .. } = resident.group.key();
        let own = [self.folder.work(task), self.folder.logs(task)];
        let folders = own.into_iter().chain(container::layer(&self.folder, task));
        Holder { task, job, folders: folders.collect(), processes: resident.group.recent_pids() }
    }

    pub fn note_end(&mut self, task: TaskId, seen: Aftermath) {
        self.residents.entry(task).and_modify(|resident| resident.aftermath = Some(seen));
    }

    pub fn note_overflow(&mut self, task: TaskId) {
        self.residents.entry(task).and_modify(|resident| resident.overflowing = true);
    }

    /// What the task's limits have done to its present launch.
    pub fn reached(&self, task: TaskId) -> Reached {
        let Ok(group) = self.group(task) else { return Reached::default() };
        let killed = group.oom_kills();
        let lack = match (killed > 0).then(|| group.ran_out_of_own_memory()) {
            None | Some(Some(true)) => Lack::Own,
            Some(Some(false)) => Lack::Hosts,
            Some(None) => Lack::Unknown,
        };
        Reached { killed, lack, refused: group.refused_forks() }
    }

    pub fn left_in_memory(&self) -> Memory {
        self.isolation.left_in_memory()
    }

    /// Kills what no record explains. Returns whether all of it is gone.
    pub fn clear_strays(&mut self) -> bool {
        self.strays.retain(|group| group.kill().and_then(|()| group.remove()).is_err());
        self.strays.is_empty()
    }

    pub fn remember(&mut self, task: TaskId, memo: Memo, time: FleetTime) -> anyhow::Result<()> {
        let second = time.second(clock::now());
        let resident = self.residents.entry(task).or_insert_with(|| {
            let token = Secret::new(tailbound_ingest::new_token());
            let group = self.isolation.task(launch::key(task, &memo.assignment));
            let spent = Spent::default().for_next_launch(second);
            let record = Record { memo: memo.clone(), ports: None, token, sum: spent.sum };
            Tenant { spent, ..Tenant::new(record, group, Vec::new()) }
        });
        let is_news = memo.adds_to(&resident.record.memo);
        if memo.attempt != resident.record.memo.attempt {
            resident.spent = resident.spent.for_next_launch(second);
            resident.record.sum = resident.spent.sum;
        }
        resident.record.memo = memo;
        if is_news && resident.record.ports.is_some() {
            resident.record.store(&self.folder.record(task))?;
        }
        Ok(())
    }

    /// Makes each committed task's CPU weight follow its reservation and its use.
    pub fn weigh(&mut self, now: Mono) {
        let mut company = Company::default();
        for resident in self.residents.values().filter(|it| it.watched && it.group.key().committed)
        {
            let task = &resident.record.memo.assignment;
            company.reserved.0 += task.cpu.0;
            company.serves_a_promise |= task.template.promise.is_some() || task.reliance.is_some();
        }
        let running = self.residents.values_mut().filter(|resident| resident.watched);
        for Tenant { record, group, overrun, weight, weight_failing, .. } in running {
            let Some(Ok(used)) = group.key().committed.then(|| group.cpu_time()) else { continue };
            let assignment = &record.memo.assignment;
            let class = assignment.template.class;
            let weighs = overrun.weigh(now, used, class, assignment.cpu, company);
            let is_last = overrun.comes_last(class, assignment.reliance.is_some(), company);
            let wanted = (weighs, is_last);
            if *weight == Some(wanted) {
                continue;
            }
            let error = group.resize(weighs, is_last).err();
            if let Some(error) = error.as_ref().filter(|_| !*weight_failing) {
                tracing::warn!(task = %group.key().task, %error, "cannot set a CPU weight; retrying");
            }
            (*weight, *weight_failing) = (error.is_none().then_some(wanted), error.is_some());
        }
    }

    /// Divides the CPU that is left between the best-effort jobs.
    pub fn weigh_best_effort(&self) {
        let running = self.residents.values().filter(|it| it.watched && !it.group.key().committed);
        for (job, weight) in
            tailbound_lifecycle::job_weights(running.map(|it| &it.record.memo.assignment))
        {
            if let Err(error) = self.isolation.batch_job(job).set_weight(weight) {
                tracing::debug!(%job, %error, "cannot set a job's CPU weight");
            }
        }
    }

    /// Without cgroups nothing remembers an ended task's CPU time, so batch tasks' is read while they run.
    pub fn note_cpu_times(&mut self) {
        if crate::groups::has_cgroups(&self.isolation) {
            return;
        }
        for resident in
            self.residents.values_mut().filter(|it| it.watched && it.record.memo.assignment.batch)
        {
            resident.cpu_seen =
                resident.cpu_seen.max(resident.group.cpu_time().unwrap_or_default());
        }
    }

    /// A best-effort task's sum of CPU time and its number, if it has used any. It is stored first,
    /// so that it does not fall if the launch's counter is lost.
    pub fn cpu_time(&mut self, task: TaskId) -> Option<(u32, Duration)> {
        let resident = self.residents.get_mut(&task)?;
        let running = resident.watched.then(|| resident.group.cpu_time().ok()).flatten();
        resident.spend(running, &self.folder);
        Some((resident.spent.sum.max(1), resident.spent.total())).filter(|it| !it.1.is_zero())
    }

    /// The slow work that [`Self::move_in`] needs the result of, if the task's volumes exist.
    pub fn survey_volumes(
        &self,
        task: TaskId,
    ) -> Option<impl Future<Output = anyhow::Result<Survey>> + use<>> {
        self.volumes.survey(&self.residents.get(&task)?.record.memo.assignment)
    }

    /// The fixed port of a replica's `ready` check, until it has had a process.
    pub fn untried_port(&self, task: TaskId) -> Option<u16> {
        self.residents.get(&task).filter(|it| !it.has_run)?.own_port()
    }

    /// Who must listen at that port for the replica to become ready.
    pub fn owner(&self, task: TaskId) -> Option<Owner> {
        let resident = self
            .residents
            .get(&task)
            .filter(|it| !it.record.memo.ready && it.own_port().is_some())?;
        Some(self.user(task).map_or_else(|| Owner::Group(resident.group.clone()), Owner::User))
    }

    pub fn note_run(&mut self, task: TaskId) {
        self.residents.entry(task).and_modify(|it| it.has_run = true);
    }

    /// Readies the ports and files of the task's next process, and begins to open its volumes.
    pub fn move_in(
        &mut self,
        task: TaskId,
        survey: Option<Survey>,
    ) -> anyhow::Result<Option<oneshot::Receiver<anyhow::Result<Opened>>>> {
        let resident = self.residents.get_mut(&task).context("the task has no record")?;
        let (assignment, attempt) =
            (resident.record.memo.assignment.clone(), resident.record.memo.attempt);
        let logs = self.folder.logs(task);
        if attempt == 1 && logs.exists() {
            // A cluster restored from a backup has given the id out again.
            self.retention.revive(&logs);
            discard(logs.clone());
        }
        // Later there may be no room for it, and so none for the count of what was dropped.
        let _ = fs::create_dir(logs);
        let template = &assignment.template;
        let missing =
            template.secrets.iter().find(|(name, _)| !assignment.secrets.contains_key(*name));
        let missing_file =
            template.secret_files().find(|(path, _)| !assignment.secret_files.contains_key(*path));
        if let Some((place, secret)) = missing.or(missing_file) {
            anyhow::bail!("the secret {secret}, for {place}, does not exist");
        }
        let ports = match resident.record.ports.clone() {
            Some(ports) => ports,
            None => resident.claim_ports(self.launcher.ports)?,
        };
        resident.record.ports = Some(ports);
        fs::create_dir_all(self.folder.task(task))
            .and_then(|()| resident.record.store(&self.folder.record(task)))
            .context("the host cannot store the task's record")?;

        let (work, user) = (self.folder.work(task), self.launcher.user(&assignment));
        (DirBuilder::new().recursive(true).mode(0o700).create(&work))
            .and_then(|()| std::os::unix::fs::chown(&work, user, user))
            .context("the host cannot make the task's working folder")?;
        secrets::store((&self.folder, task), &assignment.secret_files, user)
            .context("the host cannot keep the task's secret files")?;
        self.volumes.open(&assignment, user, survey)
    }

    /// Readies the rest after [`Self::move_in`], but for the image that is returned.
    pub fn prepare(
        &mut self,
        task: TaskId,
        volumes: Option<Opened>,
    ) -> anyhow::Result<(Launch, Option<container::Image>)> {
        let resident = self.residents.get_mut(&task).context("the task has no record")?;
        let volumes = volumes.map(|it| self.volumes.take(task, it)).unwrap_or_default();
        let Record { memo, ports, .. } = &resident.record;
        let (assignment, attempt) = (memo.assignment.clone(), memo.attempt);
        let (template, ports) = (&assignment.template, ports.clone().unwrap_or_default());
        let job_is_new = !resident.group.job_exists();
        resident.group.create(Resources { cpu: assignment.cpu, memory: template.memory })?;
        resident.group.limit_processes(template.max_processes)?;
        let addresses = self.router.admit(task, &assignment, &ports)?;
        (resident.weight, resident.aftermath) = (None, None);
        let watched = resident.watch(&self.guard, clock::now(), job_is_new);
        let (image, template, named) = (template.image.clone(), template.clone(), volumes.clone());
        let mut mounts = Vec::from_iter(volumes.iter().flat_map(|it| self.volumes.paths_of(&it.1)));
        let (launcher, guard) = (self.launcher.clone(), self.guard.clone());
        let (folder, timeout) = (self.folder.clone(), assignment.timeout);
        let launch_over = Box::new(move |inherited: &_| {
            let called = Vec::from_iter(addresses.iter().filter_map(|it| it.1.parse().ok()));
            let tracing = guard.variables(&watched, inherited, &called);
            launcher.launch(
                (task, attempt),
                &assignment,
                (&ports, &addresses),
                (&folder, &volumes),
                tracing,
            )
        });
        let launch = launch_over(&BTreeMap::new());
        mounts.extend(launch.delivery.secrets.clone());
        ensure!(image.is_some() || !launch.command.is_empty(), "the job has no command");
        let volumes = named;
        let image = image.map(|name| container::Image {
            name,
            mounts,
            template,
            volumes,
            timeout,
            launch_over,
        });
        Ok((launch, image))
    }

    /// Begins the last step before the launch of a task with volumes.
    pub fn use_volumes(&mut self, task: TaskId) -> Option<oneshot::Receiver<anyhow::Result<()>>> {
        let assignment = &self.residents.get(&task)?.record.memo.assignment;
        self.volumes.begin_use((task, assignment))
    }

    /// That step has succeeded.
    pub fn note_volumes_used(&mut self, task: TaskId) {
        self.residents.entry(task).and_modify(|resident| resident.is_closed = false);
        self.volumes.note_use(clock::now(), task);
    }

    /// Looks at the volumes in use, and gives the seals that the servers have yet to be told of.
    pub fn tend_seals(&mut self, now: Mono) -> BTreeMap<VolumeId, Seal> {
        let tasks = self.residents.iter().map(|(task, it)| (*task, &it.record.memo.assignment));
        self.volumes.watch(now, tasks, |task| keeper::lives(&self.folder, task) == Some(true));
        self.volumes.take_seals()
    }

    /// Call it before any task is stopped for this assignment.
    pub fn handle_assignment(&mut self, assignment: &Assignment) {
        let running = self.volumes.is_new_epoch(assignment).then(|| {
            let used = self.residents.iter().filter_map(|(task, resident)| {
                let volume = resident.record.memo.assignment.volume.as_ref()?;
                keeper::lives(&self.folder, *task)?.then(|| volume.id.clone())
            });
            used.collect()
        });
        self.router.set_key(assignment.router_key);
        self.volumes.handle_assignment(assignment, running);
    }

    /// Deletes the volumes that are ordered gone, once no task has them, and tells of any change.
    pub fn tend_volumes(&mut self, now: Mono, lingering: Vec<VolumeId>) -> Option<Notice> {
        self.volumes.note_lingering(lingering);
        let uses =
            || self.residents.values().filter_map(|it| it.record.memo.assignment.volume.as_ref());
        self.volumes.tend(now, |id| !self.strays.is_empty() || uses().any(|used| used.id == *id))
    }

    pub fn set_held(&mut self, task: TaskId, is_held: bool) {
        self.residents.entry(task).and_modify(|resident| resident.is_held = is_held);
    }

    pub fn is_held(&self, task: TaskId) -> bool {
        self.residents.get(&task).is_some_and(|resident| resident.is_held)
    }

    /// Has the guard measure a process that was held, or that an earlier agent launched.
    pub fn ensure_watched(&mut self, task: TaskId, started: Mono) {
        if let Some(resident) = self.residents.get_mut(&task).filter(|resident| !resident.watched) {
            resident.is_held = false;
            resident.watch(&self.guard, started, false);
            if resident.record.memo.asked.is_some() {
                self.guard.stopping(task);
            }
        }
    }

    pub fn has_processes(&self, task: TaskId) -> bool {
        self.group(task).is_ok_and(|group| group.is_empty().is_ok_and(|is_empty| !is_empty))
    }

    /// Tells a container that could not start, or lost its files, from one that exited.
    pub fn explain(&self, task: TaskId, exit: Exit) -> Exit {
        if matches!(exit, Exit::Code(_) | Exit::Signal(_))
            && self.is_container(task)
            && container::has_lost_files(&self.folder, task)
        {
            return Exit::Hindered("its container's files were deleted while it ran".into());
        }
        let suspect = exit == Exit::Code(1) && self.is_container(task);
        let failure = suspect.then(|| container::failure(&self.folder, task)).flatten();
        match (failure.map_or(exit, Exit::NotStarted), self.residents.get(&task)) {
            // It may quote the command or a variable, with the secrets filled in.
            (Exit::NotStarted(reason), Some(resident)) => Exit::NotStarted(logs::masked(
                &reason,
                resident.record.memo.assignment.secrets.values(),
            )),
            (exit, _) => exit,
        }
    }

    /// Asks the task's command to stop. It alone knows when its workers have finished.
    pub fn terminate(&self, task: TaskId, main: Option<u32>) -> anyhow::Result<()> {
        self.guard.stopping(task);
        stopping::terminate(&self.folder, self.group(task)?, self.is_container(task), main)
    }

    pub fn kill(&self, task: TaskId) -> anyhow::Result<()> {
        self.guard.stopping(task);
        Ok(self.group(task)?.kill()?)
    }

    /// Removes the task's group if it is empty, and then tells whether it ran out of memory, and the CPU
    /// time that it took, unless an earlier agent removed the group.
    pub fn reap(&mut self, task: TaskId) -> Option<(bool, Option<Duration>)> {
        let Some(resident) = self.residents.get_mut(&task) else { return Some((false, None)) };
        if !resident.group.is_empty().ok()?
            || self.volumes.is_writing(&resident.record.memo.assignment)
        {
            return None;
        }
        let out_of_memory = resident.group.oom_kills() > 0;
        let cpu = resident.group.cpu_time().ok().map(|cpu| cpu.max(resident.cpu_seen));
        let cpu = cpu.filter(|_| !resident.is_held);
        resident.spend(cpu, &self.folder);
        if std::mem::take(&mut resident.watched) {
            self.guard.exited(task);
        }
        let Memo { assignment, asked, .. } = &resident.record.memo;
        let is_first =
            assignment.volume.is_some() && !std::mem::replace(&mut resident.is_closed, true);
        let ended = is_first.then(|| keeper::own_end(&self.folder, task)).flatten();
        self.volumes.close(clock::now(), (task, assignment), (asked.is_some(), ended));
        if self.volumes.is_writing(&resident.record.memo.assignment) {
            return None;
        }
        // This fails for a moment while the kernel lets go of a process, and is then tried again.
        resident.group.remove().ok()?;
        Some((out_of_memory, cpu))
    }

    pub fn forget(&mut self, task: TaskId) {
        if self.is_container(task) {
            container::remove(&self.folder, task);
        }
        self.router.release(task);
        let has_overflowed = self.residents.remove(&task).is_some_and(|it| it.overflowing);
        keeper::keep_last_bookmark(&self.folder, task);
        self.retention.retire(clock::now(), self.folder.logs(task), has_overflowed);
        secrets::remove(&self.folder, task);
        let _ = tree::remove(&self.folder.task(task));
        discard(self.folder.work(task));
    }

    pub fn expire_logs(&mut self, now: Mono) {
        while let Some(logs) = self.retention.pop_expired(now) {
            discard(logs);
        }
    }

    /// Deletes the oldest logs of tasks that were ended for room, or more tasks would be ended in their
    /// place. Returns whether there were any.
    pub fn expire_overflowed_logs(&mut self, shortage: &Shortage) -> bool {
        let next = || self.retention.pop_overflowed(|bytes| shortage.is_eased_by(bytes));
        std::iter::from_fn(next).map(discard).last().is_some()
    }

    /// Deletes the oldest logs of ended tasks while they take a real share of a full disk.
    pub fn expire_logs_for(&mut self, shortage: &Shortage) {
        while shortage.is_full()
            && shortage.is_eased_by(self.retention.bytes())
            && let Some(logs) = self.retention.pop_oldest()
        {
            discard(logs);
        }
    }

    fn is_container(&self, task: TaskId) -> bool {
        self.residents.get(&task).is_some_and(|r| r.record.memo.assignment.template.image.is_some())
    }

    fn group(&self, task: TaskId) -> anyhow::Result<&TaskGroup> {
        Ok(&self.residents.get(&task).context("the task has no record")?.group)
    }
}

impl Tenant {
    /// The fixed port at which a replica itself must answer its `ready` check.
    fn own_port(&self) -> Option<u16> {
        let assignment = &self.record.memo.assignment;
        let check =
            assignment.template.ready.as_ref().filter(|it| !it.external && !assignment.batch)?;
        assignment.template.ports.get(check.port.as_ref()?).copied().filter(|port| *port != 0)
    }

    /// Takes a reading of its launch's CPU time, if it is best-effort.
    fn spend(&mut self, used: Option<Duration>, folder: &Folder) {
        let key = self.group.key();
        if let Some(used) = used.filter(|used| !used.is_zero() && !key.committed) {
            self.spent = self.spent.with(self.record.memo.attempt, used);
            if let Err(error) = self.spent.store(&folder.spent(key.task)) {
                tracing::warn!(task = %key.task, %error, "cannot store a task's CPU time");
            }
        }
    }

    fn new(record: Record, group: TaskGroup, claims: Vec<Claim>) -> Self {
        let (watched, overrun, weight, weight_failing, aftermath, overflowing) = Default::default();
        Self {
            record,
            group,
            claims,
            watched,
            overrun,
            weight,
            weight_failing,
            aftermath,
            overflowing,
            cpu_seen: Duration::ZERO,
            spent: Spent::default(),
            is_held: false,
            has_run: false,
            is_closed: false,
        }
    }

    fn claim_ports(&mut self, range: PortRange) -> anyhow::Result<Ports> {
        // The fixed ones first, or one of them might be chosen for another name.
        let mut wanted = Vec::from_iter(&self.record.memo.assignment.template.ports);
        wanted.sort_by_key(|(_, port)| **port == 0);
        let (mut claims, mut named) = (Vec::new(), BTreeMap::new());
        for (name, &wanted) in wanted {
            let claim = if wanted == 0 { Claim::any(range) } else { Claim::exactly(wanted) }?;
            named.insert(name.clone(), claim.port);
            claims.push(claim);
        }
        let main = Claim::any(range)?;
        let ports = Ports { main: main.port, named };
        claims.push(main);
        self.claims = claims;
        Ok(ports)
    }

    fn watch(&mut self, guard: &Guard, started: Mono, job_is_new: bool) -> Watched {
        self.watched = !self.is_held;
        let assignment = &self.record.memo.assignment;
        let watched = Watched {
            key: self.group.key(),
            job_name: assignment.job_name.clone(),
            template: assignment.template.clone(),
            token: self.record.token.expose().into(),
            ports: (self.record.ports.iter())
                .flat_map(|ports| ports.named.values().copied().chain([ports.main]))
                .collect(),
            batch: assignment.batch,
            secrets: assignment.secrets.clone(),
            started,
            job_is_new,
            priors: assignment.priors.to_vec(),
        };
        if self.watched {
            guard.watch(watched.clone());
        }
        watched
    }
}

/// Deletes a folder in the background, since it may be huge. Its name is free at once, unless the
/// disk has no room for another name.
fn discard(path: PathBuf) {
    match fs::remove_dir(&path) {
        Err(error) if error.kind() == ErrorKind::ResourceBusy => {
            return tracing::warn!(path = %path.display(), "cannot delete a mount point");
        }
        Err(_) if path.exists() => {}
        _ => return,
    }
    let renamed = path.with_file_name(format!("{DISCARDED}{:016x}", rand::random::<u64>()));
    let doomed = if fs::rename(&path, &renamed).is_ok() { renamed } else { path };
    let delete = move || {
        if let Err(error) = tree::remove(&doomed) {
            tracing::warn!(path = %doomed.display(), %error, "cannot delete a folder");
        }
    };
    tokio::spawn(async {
        let _turn = DELETIONS.acquire().await;
        tokio::task::spawn_blocking(delete).await
    });
}

fn discarded_in(folder: &Path) -> impl Iterator<Item = PathBuf> + use<> {
    let entries = fs::read_dir(folder).into_iter().flatten().flatten();
    let discarded = entries.filter(|it| it.file_name().to_string_lossy().starts_with(DISCARDED));
    discarded.map(|entry| entry.path())
}
