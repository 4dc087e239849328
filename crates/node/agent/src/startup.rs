//! Puts an agent together.

use std::{cell::OnceCell, fs::File, pin::pin};

use anyhow::Context;
use tailbound_guard::{Guard, Stashed};
use tailbound_isolation::{Home, Isolation, Link};
use tailbound_lifecycle::Lifecycle;
use tailbound_model::{HostName, Incarnation, Memory, Resources};
use tailbound_transport::{
    Labels, Role, daemon,
    enrol::{JoinToken, Node},
    names, vital,
};
use tailbound_wire::Hello;
use tokio::signal::unix::{SignalKind, signal};

use crate::{
    Options,
    exec::Sessions,
    folder::{self, Folder, Setup},
    groups,
    inspection::Inspector,
    keeper,
    launch::{self, Launcher},
    load_test::LoadTester,
    logs,
    machine::Machine,
    metrics::Metrics,
    origin::Origin,
    ports, predecessor,
    probe::Prober,
    questions,
    record::Record,
    residents::Residents,
    router::{Router, Seat},
    stash,
    supervisor::{self, Parts},
    teardown::{self, Groups},
    unsent::Spool,
    uplink,
    volumes::{Markers, Place, Volumes},
};

/// Runs an agent until SIGINT or SIGTERM, which leave its tasks running, or SIGUSR1, which stops them.
pub fn run(options: Options) -> anyhow::Result<()> {
    daemon::raise_file_limit()?;
    // Each kind of slow work limits itself. A small pool would let one kind hold up the others.
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let outcome = runtime.block_on(async {
        let (signal, started) = (daemon::stop_signal()?, OnceCell::<(Guard, Spool)>::new());
        let stop = async {
            signal.await;
            tracing::info!("stopping; tasks keep running for the next agent to adopt");
            if let Some((guard, _)) = started.get() {
                guard.hand_over().await;
            }
        };
        let mut serving = pin!(serve(options, &started));
        let outcome = tokio::select! {
            outcome = &mut serving => outcome,
            () = stop => Ok(()),
        };
        // The supervisor now stands still, so that no attempt ends after the last is saved.
        if let Some((guard, spool)) = started.get() {
            spool.flush(guard.stash()).await;
        }
        outcome
    });
    runtime.shutdown_background();
    outcome
}

/// Also says whether the key is new.
async fn enrol(options: &Options) -> anyhow::Result<(Node, bool)> {
    let mut has_new_key = false;
    let is_alone = |name: &_, token: &_| {
        has_new_key = true;
        check_no_twin(options, name, token)
    };
    let node = options.node.enrol_if(Role::Agent, is_alone).await?;
    check_labels(options, &node.identity.labels())?;
    Ok((node, has_new_key))
}

fn receiver(
    options: &Options,
    folder: &Folder,
    listen: std::net::SocketAddr,
) -> tailbound_ingest::Config {
    tailbound_ingest::Config {
        listen,
        forward: options.forward.forward(),
        counted: Some(folder.counted()),
        unforwarded: Some(folder.unforwarded()),
    }
}

/// Takes over what earlier agents had counted. The spool sends their deltas, and the guard the rest.
fn take_counts(
    folder: &Folder,
    uplink: &tailbound_hierarchy::Uplink,
) -> std::io::Result<(Spool, Stashed)> {
    let mut stashed = stash::place(folder).as_deref().map(Stashed::read).unwrap_or_default();
    Ok((Spool::start(folder.unsent(), uplink.clone(), stashed.deltas.take())?, stashed))
}

async fn serve(options: Options, started: &OnceCell<(Guard, Spool)>) -> anyhow::Result<()> {
    let (Node { identity, dir }, has_new_key) = enrol(&options).await?;
    let (host, cluster) = (identity.name().clone(), identity.authority_pem().to_string());
    let folder = find_folder(&options, &host, &cluster)?;
    predecessor::check_gone(&folder, &host, |it| it == cluster)?;
    let (_lock, earlier) = take_folder(&folder, &cluster).await?;
    let shutdown = signal(SignalKind::user_defined1())?;
    let records = Record::load_all(&folder)?;
    let mut place =
        Place::open(options.volume_dir.as_deref(), &host, &folder, (dir.path(), has_new_key))?;

    let adopting = !folder::try_numbered(&folder.tasks())?.is_empty();
    let in_use = earlier.as_ref().filter(|_| adopting).map(|setup| setup.otlp_port);
    let otlp = ports::claim_for_spans(in_use, options.ports)?;
    let isolation =
        set_up(&options, &folder, &mut place, earlier, (dir.path(), cluster.clone(), otlp.port))?;

    logs::mend_all(&folder);
    let launcher = launcher(&options, host).await?;
    let seat = Seat::find(&folder, &launcher.address, options.ports).await?;
    let machine = Machine::of(dir.path())?;
    let may_be_copy = machine.may_be_copy(has_new_key || teardown::has_live_task(&folder)?);
    let hello = Hello {
        router_port: seat.port,
        may_be_copy,
        ..hello(&options, &launcher, &isolation, &folder)
    };
    let lifecycle = Lifecycle::new(hello.capacity.memory, options.drain_delay);
    let (host, incarnation) = (hello.host.clone(), hello.incarnation);
    let turns = uplink::Turns::default();
    let (uplink, queries) = uplink::start(identity, options.relays.clone(), hello, turns.clone())?;
    tokio::spawn(machine.follow(uplink.clone()));
    let (spool, stashed) = take_counts(&folder, &uplink)?;

    let listen = ports::span_address(otlp.port);
    let (guard, evictions) = Guard::start(tailbound_guard::Config {
        host,
        incarnation,
        isolation: isolation.clone(),
        uplink: uplink.clone(),
        otlp: receiver(&options, &folder, listen),
        adopting,
        speeds: folder.speeds(),
        stashed,
        ticked: Box::new(keeper::lease_renewal(&folder)?),
    })
    .with_context(|| format!("cannot receive spans on {listen}"))?;
    let (guard, _) = started.get_or_init(|| (guard, spool));
    let inspector = Inspector { guard: guard.clone(), isolation: isolation.clone() };
    let sessions = Sessions::new(folder.clone(), isolation.clone(), launcher.clone());
    let answers = questions::answer_all(folder.clone(), inspector.clone(), sessions, queries);
    tokio::spawn(vital::task(answers));
    let metrics = Metrics::default();
    if let Some(address) = options.metrics {
        metrics.serve(address, inspector, uplink.clone()).await?;
    }
    let (prober, address) = (Prober::new(&launcher.address), launcher.address.clone());
    let tester = LoadTester::new(address, isolation.clone(), guard.clone(), uplink.clone());
    let router = Router::start(folder.clone(), seat, uplink.clone(), isolation.clone(), &records)?;
    let residents = Residents::recover(
        folder.clone(),
        records,
        isolation,
        guard.clone(),
        launcher,
        (Volumes::new(place, &cluster), router),
    )?;
    let parts = Parts {
        folder,
        lifecycle,
        residents,
        guard: guard.clone(),
        uplink,
        prober,
        tester,
        metrics,
        turns,
        shutdown,
    };
    supervisor::run(parts, evictions).await?;
    guard.hand_over().await;
    Ok(())
}

/// Opens the host's groups, and records for the keeper and the next agent how it is set up.
fn set_up(
    options: &Options,
    folder: &Folder,
    place: &mut Place,
    earlier: Option<Setup>,
    (data_dir, cluster, otlp_port): (&std::path::Path, String, u16),
) -> anyhow::Result<Isolation> {
    let link = options.shape.clone().map(|interface| Link { interface, mbit: options.shape_mbit });
    let config =
        tailbound_isolation::Config { key: folder.key(), cpus: options.cpus.clone(), link };
    let own = Home::own().with_batch(options.batch_cgroup.as_deref());
    let own = own.with_committed(options.committed_cgroup.as_deref());
    let stored = earlier.as_ref().map(folder::encode);
    let is_fresh = earlier.is_none() && folder::try_numbered(&folder.tasks())?.is_empty();
    // Old tasks in this agent's own groups are killed later, as strays.
    if is_fresh
        && let Some(last) = place.last_groups().filter(|it| it.key != config.key || it.home != own)
    {
        last.end_tasks()?;
    }
    let (isolation, home) = open_groups(folder, &config, own, earlier)?;
    if is_fresh {
        groups::kill_branded(&folder.key())?;
    }
    predecessor::leave_name(folder, &cluster);
    place.note_groups(&Groups { key: folder.key(), home: home.clone() });
    Origin::of(data_dir).note(folder.root());
    let data_dir = data_dir.to_owned();
    let setup = Setup { data_dir, isolation: config, home, cluster, otlp_port };
    let written = folder::store(&folder.setup(), &setup);
    // An agent must be able to return to its tasks on a full disk.
    if stored != Some(folder::encode(&setup)) {
        written.context("cannot write to the task folder")?;
    }
    Ok(isolation)
}

/// Enrolling voids the key of whoever has the name, so an agent must not enrol only to find that
/// another is at work in its task folder.
fn check_no_twin(options: &Options, name: &HostName, token: &JoinToken) -> anyhow::Result<()> {
    let own = Folder::locate(options.task_dir.as_deref(), name, &options.node.data_dir)?;
    predecessor::check_gone(&own, name, |cluster| token.is_from(cluster))?;
    let namesakes = own.namesakes(name, |cluster| token.is_from(cluster))?;
    let mut twins = namesakes.into_iter().filter(|(it, _)| token.is_from(&it.cluster));
    twins.try_for_each(|(_, folder)| lock(&folder).map(drop))
}

/// A new authority makes the task folder another cluster's, so it will be deleted. The volumes stay,
/// and so must their markers.
fn find_folder(options: &Options, host: &HostName, cluster: &str) -> anyhow::Result<Folder> {
    let data_dir = &options.node.data_dir;
    let folder = Folder::find(options.task_dir.as_deref(), host, data_dir, Some(cluster))?;
    Origin::of(data_dir).check(folder.root())?;
    if folder::load_if_any::<Setup>(&folder.setup())?.is_some_and(|it| it.cluster != cluster) {
        let saved = Markers::read(&folder).and_then(|it| it.add_to(data_dir));
        saved.context("cannot copy the markers of this host's volumes to its data folder")?;
    }
    Ok(folder)
}

fn lock(folder: &Folder) -> anyhow::Result<File> {
    let lock = folder::try_lock(&folder.agent_lock())?;
    lock.with_context(|| {
        format!("another agent is using {}; stop it first", folder.root().display())
    })
}

/// Relays put fixed labels in place of any that a host declares, so one that differs is a mistake.
fn check_labels(options: &Options, fixed: &Labels) -> anyhow::Result<()> {
    let differs = |(key, value): &&(String, String)| fixed.get(key) != Some(value);
    let Some((key, value)) = options.labels.iter().find(differs).filter(|_| !fixed.is_empty())
    else {
        return Ok(());
    };
    let fixed = Vec::from_iter(fixed.iter().map(|(key, value)| format!("{key}={value}"))).join(",");
    anyhow::bail!(
        "--label {key}={value}: this host's join token fixed its labels as {fixed}; leave the flag \
         out, or enrol the host again with another token"
    )
}

/// Locks the task folder, and returns how it was last set up. Tasks of another cluster are stopped and removed.
async fn take_folder(folder: &Folder, cluster: &str) -> anyhow::Result<(File, Option<Setup>)> {
    let mut earlier = folder::load_if_any::<Setup>(&folder.setup())?;
    if earlier.take_if(|setup| setup.cluster != cluster).is_some() {
        tracing::warn!("removing the tasks that this host ran for another cluster");
        let held = lock(folder)?;
        if let Err(error) = crate::stopping::stop_all(folder).await {
            tracing::warn!("cannot give those tasks time to stop: {error:#}");
        }
        drop(held);
        teardown::remove_host(folder)?;
    }
    let root = folder.root().display();
    folder.create().with_context(|| format!("cannot make {root}; see --task-dir"))?;
    Ok((lock(folder)?, earlier))
}

/// Opens the groups where an earlier agent left tasks, or else beneath this agent's own cgroup.
fn open_groups(
    folder: &Folder,
    config: &tailbound_isolation::Config,
    own: Home,
    earlier: Option<Setup>,
) -> anyhow::Result<(Isolation, Home)> {
    let Some(earlier) = earlier else { return Ok((groups::open(folder, config, &own)?, own)) };
    // Opening the earlier place would enable controllers there, only to leave it.
    if earlier.home != own && !earlier.home.is_in_use(&config.key) {
        keeper::dismiss(folder)?;
        return Ok((groups::open(folder, config, &own)?, own));
    }
    let isolation = groups::open(folder, config, &earlier.home)?;
    let moving = earlier.home != own && isolation.try_tasks()?.is_empty();
    if moving || earlier.isolation != *config {
        // A keeper puts tasks in the groups, and on the CPUs, that it was started with.
        keeper::dismiss(folder)?;
    }
    if moving {
        isolation.teardown()?;
        return Ok((groups::open(folder, config, &own)?, own));
    }
    Ok((isolation, earlier.home))
}

async fn launcher(options: &Options, host: HostName) -> anyhow::Result<Launcher> {
    let address = match &options.advertise {
        Some(address) => address.clone(),
        None => address_towards(&options.relays).await?,
    };
    let separate_users = launch::can_separate_users();
    let namespaces = separate_users && keeper::has_namespaces();
    let hides_processes = namespaces && keeper::can_hide_processes();
    Ok(Launcher {
        host,
        address,
        separate_users,
        namespaces,
        hides_processes,
        ports: options.ports,
    })
}

fn hello(options: &Options, launcher: &Launcher, isolation: &Isolation, folder: &Folder) -> Hello {
    let capacity = Resources {
        cpu: isolation.cpu(),
        memory: options.memory.unwrap_or_else(|| Memory(isolation.memory().0 / 10 * 9)),
    };
    let mut missing_controls = isolation.missing_controls();
    if !launcher.separate_users {
        missing_controls.push(tailbound_wire::NO_USERS.into());
    }
    if !launcher.namespaces {
        missing_controls.push("shared memory that ends with its task (needs CAP_SYS_ADMIN)".into());
    }
    if launcher.separate_users && !launcher.hides_processes {
        let gap = "arguments that other jobs cannot see (needs CAP_SYS_ADMIN and Linux 5.8)";
        missing_controls.push(gap.into());
    }
    if let Some(closed) = folder.closed_parent().filter(|_| launcher.separate_users) {
        let closed = closed.display();
        let gap = format!("a usable HOME and TMPDIR for tasks ({closed} is closed: chmod o+x it)");
        tracing::warn!(
            "tasks cannot reach their folders by name, since {closed} is closed to them"
        );
        missing_controls.push(gap);
    }
    if options.ports.is_ephemeral() {
        tracing::warn!(
            "outgoing connections may take tasks' ports: --ports overlaps ip_local_port_range"
        );
    }
    let (host, address) = (launcher.host.clone(), launcher.address.clone());
    tracing::info!("{host} offers {capacity} at {address}, using {}", isolation.backend());
    for control in &missing_controls {
        tracing::info!("this host lacks {control}");
    }
    let labels = options.labels.iter().cloned().collect();
    let incarnation = Incarnation(rand::random());
    let threads = isolation.cpus().count() as f32 / isolation.cores() as f32;
    let threads_per_core = (threads > 1.0).then_some(threads);
    let disks = std::fs::read_dir("/sys/bus/virtio/drivers/virtio_blk").into_iter().flatten();
    let virtio = disks.flatten().any(|it| it.file_name().as_encoded_bytes().starts_with(b"virtio"));
    Hello {
        host,
        incarnation,
        address,
        capacity,
        threads_per_core,
        labels,
        missing_controls,
        virtio,
        version: tailbound_model::cluster_version::LATEST,
        router_port: 0,
        may_be_copy: false,
        alive: None,
    }
}

/// This machine's address on the route to a relay. No packet is sent.
async fn address_towards(relays: &[String]) -> anyhow::Result<String> {
    for relay in relays {
        for peer in names::resolve(relay).await.into_iter().flatten() {
            let socket =
                std::net::UdpSocket::bind(if peer.is_ipv4() { "0.0.0.0:0" } else { "[::]:0" });
            if let Ok(local) = socket.and_then(|s| s.connect(peer).and_then(|()| s.local_addr())) {
                return Ok(local.ip().to_string());
            }
        }
    }
    anyhow::bail!(
        "there is no route to any relay, so this host's address is unknown; give --advertise"
    )
}
