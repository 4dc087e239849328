//! Starting a server's parts, and stopping when told to or when one of them fails.

use std::{pin::pin, sync::Arc, time::Duration};

use anyhow::{Context, Result, anyhow, ensure};
use tailbound_consensus::{Config, Consensus, Hold, Source, forks_kept_in};
use tailbound_hierarchy::{Hub, HubEvents};
use tailbound_historian::{Historian, Intake};

use tailbound_transport::{Authority, Identity, Listener, clock, daemon, enrol, https, vital};
use tokio::{runtime::Handle, task::JoinSet, time::sleep};

use crate::{
    credentials::AuthorityCopy,
    epochs, erasure,
    folder::Folder,
    history, host_usage,
    http::{self, Capacity, Forwarder},
    lanes, measurements,
    options::{Options, Port, Ports},
    publisher,
    replica::{Replica, Replicated},
    rescue, revocations, routes,
    seeds::Finder,
};

/// How a server ended without a failure.
pub enum Ending {
    Done,
    /// Its log is not its cluster's. Every part has seen that ledger, so none may go on.
    StartAgain,
    /// It is no longer a member, and must not keep the cluster's keys.
    Removed,
    /// Hosts follow this epoch of an earlier restore, so its own must begin again above that.
    Outranked(u64),
}

/// Does what the command line asks. The hosts' traffic is handled on `feed`, and what follows from it on `fleet`.
pub async fn run(options: Options, feed: &Handle, fleet: &Handle) -> Result<Ending> {
    if options.rescue_token {
        let copy = AuthorityCopy::open(&options.node.data_dir)?;
        let authority = copy.get().ok().context("--data-dir is not the folder of a server")?;
        let key = rescue::stored_key(&options.node.data_dir).context("reading its rescue key")?;
        println!("{}", rescue::issue([&authority.to_pem(), &key], clock::wall()));
        return Ok(Ending::Done);
    }
    let ports = options.ports()?;
    let mut folder = Folder::open(&options)?;
    let backup = options.restore.clone().map(Source::Backup);
    if let Some(source) = backup.or(options.recover.then_some(Source::OwnData)) {
        return folder.restore(&source, &options, &ports).map(|()| Ending::Done);
    }
    daemon::raise_file_limit()?;

    let identity = folder.identity(&options, &ports).await?;
    let me = ports.member(identity.name().as_str());
    let urls = if folder.is_initialising() { &[] } else { options.node.join.as_slice() };
    let finder = Finder::new(&identity, &me, urls)?;
    let config = Config {
        dir: folder.log_path(),
        me: me.clone(),
        seeds: finder.seeds(),
        listen: ports.peer.bind,
        identity: identity.clone(),
        init: folder.is_initialising(),
    };
    let is_new = folder.is_initialising();
    let consensus = Consensus::start(config).await?;
    if folder.is_initialising() {
        folder.finish_initialising(&consensus).await?;
    }
    if options.init_only {
        consensus.shutdown().await;
        return Ok(Ending::Done);
    }
    folder.forks = forks_kept_in(&folder.log_path())?;
    tokio::spawn(vital::task(finder.run(consensus.clone())));

    check_identity(&identity, &consensus)?;
    let (files, recorded) = history::open(folder.dir.path(), &consensus)?;
    let (intake, recorded) = (Arc::<Intake>::default(), recorded.filter(|_| !is_new));
    let (hub, events) = {
        let _on_feed = feed.enter();
        let listener = Listener::bind(ports.feed.bind, &identity, Hub::CALLERS)
            .with_context(|| busy("--feed", &ports.feed))?;
        Hub::start(identity.clone(), listener, intake.clone(), recorded)
    };
    let (admission, submissions) = lanes::queue();
    let (forwarder, name) = (Forwarder::new(&identity)?, identity.name().clone());
    // The rest is for the last few seconds' files that await deletion, and those that are not committed yet.
    let (place, max_bytes) =
        ((options.node.data_dir.as_path(), files), options.history_size.0 / 8 * 7);
    let replica = Arc::new_cyclic(|replica| Replica {
        history: Historian::new(
            history::Seat::new(replica.clone()),
            name,
            place,
            intake,
            max_bytes,
        ),
        me,
        forwarder,
        identity,
        folder,
        consensus,
        hub,
        admission,
        planners: Default::default(),
        measurements: Default::default(),
        host_usage: Default::default(),
        metrics: Default::default(),
        established_term: Default::default(),
        writer: rand::random(),
        standing: Default::default(),
        started: tokio::time::Instant::now(),
        memory: Default::default(),
        capacity: Capacity::new(http::listen::max_connections()),
    });
    serve_to_the_end(&replica, &ports, serve(&replica, &ports, fleet, events, submissions)).await
}

/// Also tells the identity whom the stored ledger has revoked.
fn check_identity(identity: &Identity, consensus: &Consensus<Replicated>) -> Result<()> {
    let applied = consensus.applied().borrow().state.0.ledger().access().clone();
    if let Some(pem) = &applied.authority {
        let of_ledger = Authority::from_pem(pem.expose())?;
        ensure!(
            of_ledger.certificate_pem().trim() == identity.authority_pem().trim(),
            "this server's data and its certificate have different authorities, as when a restore \
             or a recovery was cut short; run that command again"
        );
    }
    identity.revoke(applied.revoked_since(&Default::default()));
    Ok(())
}

/// Serves the API while the other `parts` run, and then does what their ending calls for.
async fn serve_to_the_end(
    replica: &Arc<Replica>,
    ports: &Ports,
    parts: impl Future<Output = Result<Ending>>,
) -> Result<Ending> {
    let api = http::listen::bind(ports.api.bind).with_context(|| busy("--api", &ports.api))?;
    let tls = ports.api_has_tls().then(|| https::server_config(&replica.identity));
    let router = http::router(routes::table(), replica).merge(crate::dashboard::router());
    let (mut api, mut stop) =
        (JoinSet::from_iter([http::listen::serve(api, tls, router)]), pin!(daemon::stop_signal()?));
    let result = tokio::select! {
        () = &mut stop => Ok(Ending::Done),
        ended = api.join_next() => Err(anyhow!("the API stopped: {ended:?}")),
        result = parts => result,
    };
    if !matches!(result, Ok(Ending::Removed)) {
        api.abort_all();
    }
    tokio::join!(replica.consensus.shutdown(), replica.history.save());
    match result {
        Ok(Ending::Outranked(epoch)) => epochs::begin_after(replica, epoch)?,
        // It stays, to tell the cluster and its operator.
        Ok(Ending::Removed) => {
            erasure::erase(replica.folder.dir.path())?;
            tracing::info!("erased this server's keys and its copy of the cluster's state");
            stop.await;
        }
        _ => {}
    }
    result
}

async fn serve(
    replica: &Arc<Replica>,
    ports: &Ports,
    fleet: &Handle,
    events: HubEvents,
    submissions: lanes::Submissions,
) -> Result<Ending> {
    let mut parts = JoinSet::new();
    parts.spawn_on(measurements::follow(replica.clone(), events.digests, events.calls), fleet);
    parts.spawn_on(publisher::run(replica.clone()), fleet);
    parts.spawn_on(crate::callees::publish(replica.clone()), fleet);
    parts.spawn_on(history::run(replica.clone(), events.peers), fleet);
    parts.spawn(crate::witnesses::inquire(replica.clone()));
    parts.spawn(revocations::record(replica.clone()));
    parts.spawn(revocations::bring_back(replica.clone()));
    parts.spawn(replica.identity.keep_registers(&replica.folder.dir));
    parts.spawn(erasure::confirm(replica.clone()));
    parts.spawn(crate::routes::cluster::finish_removals(replica.clone()));
    parts.spawn(host_usage::follow(replica.clone()));
    parts.spawn(keep_credentials(replica.clone(), ports.certificate_names()));
    lanes::spawn(&mut parts, replica, submissions, events.requests);
    tracing::info!("{} serves its API at {}", replica.me.name, replica.me.api_address);

    tokio::select! {
        () = held(replica, Hold::Outdated) => Ok(Ending::StartAgain),
        () = held(replica, Hold::Removed) => {
            replica.folder.authority.give_up();
            Ok(Ending::Removed)
        }
        epoch = epochs::outranked(replica) => Ok(Ending::Outranked(epoch)),
        // A leader with a dead lane would hold the lead and do nothing with it.
        ended = parts.join_next() => Err(anyhow!("a part of the server stopped: {ended:?}")),
    }
}

async fn held(replica: &Replica, hold: Hold) {
    while replica.consensus.status().hold.as_ref() != Some(&hold) {
        sleep(Duration::from_millis(100)).await;
    }
}

/// Copies the authority out of the ledger, then renews this server's certificate with it.
async fn keep_credentials(replica: Arc<Replica>, names: Vec<String>) {
    let authority = &replica.folder.authority;
    let mut applied = replica.consensus.applied();
    while authority.get().is_err() {
        if let Some(pem) = &replica.applied().access().authority {
            if let Err(error) = authority.keep(pem.expose()) {
                tracing::warn!("cannot keep a copy of the authority: {error:#}");
            }
            break;
        }
        if applied.changed().await.is_err() {
            return;
        }
    }
    let pem = || authority.get().ok().map(|authority| authority.to_pem());
    enrol::renew_locally(replica.identity.clone(), replica.folder.dir.clone(), names, pem).await;
}

fn busy(flag: &str, port: &Port) -> String {
    format!("cannot listen on {}; choose another address with {flag}", port.bind)
}
