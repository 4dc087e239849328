//! How each fault is made. Each is undone before it returns.

use std::{fs, ops::Range, path::PathBuf, slice};

use anyhow::{Context, Result, ensure};
use rand::RngExt;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::json;
use tokio::task::JoinSet;

use super::{catalogue::Fault, clocks, depot, network::Network, rig::Rig, storm};
use crate::{
    history::{Condition, Journal, Request},
    record::Api,
    sleep,
};

/// Past the 5 s in which a server must refuse, and the 3 s for which measurements are good, but
/// short of the 15 s after which a silent host's tasks are rightly replaced.
const LONG: Range<f64> = 7.0..9.0;
/// The counter gives up on a receiver that refuses connections for over 6 s.
const RESTART: Range<f64> = 4.0..5.0;
/// Either side of an election timeout.
const BLINK: Range<f64> = 0.1..1.5;
const BLINKS: usize = 6;
/// A keeper takes over after 2 s.
const HANDOVER: Range<f64> = 2.0..3.5;
/// Hosts report once a second.
const ONE_REPORT: Range<f64> = 1.1..1.3;
const LAG: Range<f64> = 2.0..4.0;
/// Holds at least one whole staged breach.
const OUTAGE: Range<f64> = 22.0..24.0;
/// Many times what a server takes to settle a window, and well inside what hosts keep.
const LONG_SPLIT: Range<f64> = 45.0..60.0;
/// Past the 2 minutes for which a host trusts its relay without a server's word, and the 20 s after
/// which it tries another.
const LASTING_OUTAGE: Range<f64> = 145.0..155.0;
/// Long enough that the first windows come as a backlog of minutes.
const LASTING_SPLIT: Range<f64> = 310.0..330.0;
/// A process's start time, in proc_pid_stat(5).
const START_FIELD: usize = 22;
const BACKLOG_SPEED: f64 = 10.0;
/// With 60 kB each, these are more than a server's log holds between two snapshots.
const BULKY_WRITES: usize = 1000;
const BULKY_WRITERS: usize = 10;
const CLOCK_ERROR_SECONDS: Range<f64> = 120.0..600.0;
/// Within half a second of fleet time, a host counts each span in the second of its timestamp.
const CLOCK_DRIFT_SECONDS: Range<f64> = 0.3..0.45;

impl Fault {
    #[expect(clippy::too_many_lines, reason = "one arm for each fault")]
    pub async fn inflict(self, rig: &mut Rig, api: &Api, leader: &str) -> Result<()> {
        let servers = rig.ranked_servers(leader);
        let (leader, followers) = servers.split_at(1);
        let (minority, majority) = servers.split_at((servers.len() - 1) / 2);
        let (relays, hosts) = (rig.relays.clone(), rig.hosts.clone());
        let store = [rig.depot.name.clone()];
        let agents = [&hosts[..], &store].concat();
        match self {
            Self::LeaderKill => kill(rig, leader, RESTART).await,
            Self::LeaderVanish => vanish(rig, leader).await,
            Self::LeaderPause => pause(rig, leader, LONG).await,
            Self::LeaderStutter => blink(rig, &servers, pause).await,
            Self::LeaderFlap => blink(rig, &servers, isolate).await,
            Self::FollowersStall => stall(rig, followers).await,
            Self::MinorityDown => kill(rig, minority, LONG).await,
            Self::MajorityDown => strand(rig, majority, minority).await,
            Self::MinorityPartition => isolate(rig, minority, LONG).await,
            Self::Split => {
                isolate(rig, &[minority, &relays[..1], &hosts[..2]].concat(), LONG).await
            }
            Self::LongSplit => {
                isolate(rig, &[minority, &relays[..1], &hosts[..1]].concat(), LONG_SPLIT).await
            }
            Self::LastingSplit => {
                isolate(rig, &[minority, &relays[..1], &hosts[..1]].concat(), LASTING_SPLIT)
                    .await?;
                catch_up(rig, LASTING_SPLIT).await
            }
            Self::OneWay => one_way(rig, leader).await,
            Self::PartialPartition => {
                cut(rig, &[(leader, &followers[..1]), (&followers[..1], leader)], &[]).await
            }
            Self::PowerLossOne => {
                let victim = rig.random.random_range(0..2);
                power_loss(rig, &servers[victim..=victim], BLINK).await
            }
            Self::PowerLossAll => power_loss(rig, &servers, BLINK).await,
            Self::ColdStart => cold_start(rig, &servers, &hosts[..1]).await,
            Self::Outage => kill(rig, &servers, OUTAGE).await,
            Self::LastingOutage => {
                kill(rig, &servers, LASTING_OUTAGE).await?;
                catch_up(rig, LASTING_OUTAGE).await
            }
            Self::OldDisk | Self::EmptyDisk => amnesia(rig, &servers, self == Self::OldDisk).await,
            Self::LogWrap => wrap_log(rig, api, &servers).await,
            Self::ServerReplace => replace(rig, leader).await,
            Self::Namesake => namesake(rig, leader).await,
            Self::RollingRestart => roll(rig, api, &[servers, relays, agents].concat()).await,
            Self::PileUp => pile_up(rig, leader).await,
            Self::Storm => storm::rage(rig).await,
            Self::RelayKill => in_turn(rig, &relays, RESTART, kill).await,
            Self::RelayPause => in_turn(rig, &relays, RESTART, pause).await,
            Self::RelayDeaf => {
                for relay in relays.chunks(1) {
                    cut(rig, &[(&servers, relay)], &[]).await?;
                }
                Ok(())
            }
            Self::RelayRevoke => in_turn(rig, &relays, LONG, revoke).await,
            Self::RelaysCrawl => crawl(rig, &relays, &followers[..1]).await,
            Self::RelaysDown => strand(rig, &relays, &agents).await,
            Self::AgentKill => in_turn(rig, &hosts, RESTART, kill).await,
            Self::AgentPause => in_turn(rig, &hosts, LONG, pause).await,
            Self::AgentStutter => {
                for _ in 0..BLINKS {
                    pause(rig, &hosts, HANDOVER).await?;
                    rig.wait(HANDOVER).await;
                }
                Ok(())
            }
            Self::HostCut => in_turn(rig, &hosts, LONG, isolate).await,
            Self::HostBusy => saturate(rig, api, &hosts[1]).await,
            Self::HostsLost => isolate(rig, &rig.unsteady_hosts(), OUTAGE).await,
            Self::HostClock => skew(rig, &rig.unsteady_hosts()).await,
            Self::ServerClock => skew(rig, &[leader, &relays[..1]].concat()).await,
            Self::FleetDrift => drift(rig, &servers).await,
            Self::ServersBounce => bounce(rig, &servers, ONE_REPORT).await,
            Self::AgentBounce => {
                bounce(rig, hosts.iter().step_by(2).cycle().take(BLINKS), LAG).await
            }
            Self::KeeperStutter => stutter_keepers(rig, hosts.iter().skip(1).step_by(2)).await,
            Self::KeeperKill => kill_keepers(rig, &hosts, &store).await,
            Self::DepotKill => in_turn(rig, &vec![store[0].clone(); BLINKS], BLINK, kill).await,
            Self::DepotLost => isolate(rig, &store, OUTAGE).await,
            Self::DepotDrain => drain(rig, api, &store).await,
            Self::DepotPowerLoss => blackout(rig, &[], &store).await,
            Self::Blackout => blackout(rig, &servers, &store).await,
            Self::FullDisk => depot::fill_disk(rig, api, async |_| Ok(())).await,
            Self::FullDiskPileUp => {
                depot::fill_disk(rig, api, async |rig| lose_both(rig, &store, leader).await).await
            }
        }
    }
}

async fn kill(rig: &mut Rig, nodes: &[String], seconds: Range<f64>) -> Result<()> {
    rig.kill(nodes)?;
    rig.wait(seconds).await;
    rig.restart(nodes)
}

async fn pause(rig: &mut Rig, nodes: &[String], seconds: Range<f64>) -> Result<()> {
    rig.pause(nodes)?;
    rig.wait(seconds).await;
    rig.resume(nodes)
}

/// Restarts each node at once, without waiting for the one before to be back.
async fn bounce(
    rig: &mut Rig,
    nodes: impl IntoIterator<Item = &String>,
    gap: Range<f64>,
) -> Result<()> {
    for node in nodes.into_iter().map(slice::from_ref) {
        rig.kill(node)?;
        rig.restart(node)?;
        rig.wait(gap.clone()).await;
    }
    Ok(())
}

fn keeper(host: &str) -> Result<Pid> {
    let is_keeper = |pid: &Pid| {
        let words = fs::read_to_string(format!("/proc/{}/cmdline", pid.as_raw_nonzero()));
        words.is_ok_and(|words| words.split('\0').nth(1).is_some_and(|it| it.ends_with("keeper")))
    };
    // A task that is being started looks like its keeper for a moment.
    let started = |pid: &Pid| {
        let stat = fs::read_to_string(format!("/proc/{}/stat", pid.as_raw_nonzero())).ok()?;
        let ticks: u64 = stat.rsplit_once(") ")?.1.split(' ').nth(START_FIELD - 3)?.parse().ok()?;
        Some((ticks, *pid))
    };
    let alike = Network::processes(host)?.into_iter().filter(is_keeper);
    let oldest = alike.filter_map(|pid| started(&pid)).min_by_key(|(ticks, _)| *ticks);
    Ok(oldest.with_context(|| format!("{host} has no keeper\n{}", kernel_stacks(host)))?.1)
}

/// Where the host's threads are, and every other that is stuck or dying, since those have left their namespaces.
fn kernel_stacks(host: &str) -> String {
    let own = Network::processes(host).unwrap_or_default();
    let list = |folder: PathBuf| fs::read_dir(folder).into_iter().flatten().flatten();
    let mut report = String::new();
    for process in list("/proc".into()) {
        let is_own = own.iter().any(|pid| process.file_name() == *pid.to_string());
        for thread in list(process.path().join("task")) {
            let read = |file| fs::read_to_string(thread.path().join(file)).unwrap_or_default();
            let stat = read("stat");
            let Some((name, state)) = stat.rsplit_once(") ") else { continue };
            if is_own || state.starts_with(['D', 'Z']) {
                let (process, stack) = (process.path(), read("stack"));
                report += &format!("{}: {name}) {state:.1}\n{stack}", process.display());
            }
        }
    }
    report
}

/// With both dead nothing throttles, so that is for the hosts with no hog.
async fn kill_keepers(rig: &mut Rig, hosts: &[String], store: &[String]) -> Result<()> {
    for host in hosts.iter().chain(store) {
        kill_process(keeper(host)?, Signal::KILL)?;
        rig.wait(BLINK).await;
    }
    rig.wait(RESTART).await;
    for host in hosts.iter().skip(1).step_by(2).chain(store) {
        let keeper = keeper(host)?;
        rig.kill(slice::from_ref(host))?;
        kill_process(keeper, Signal::KILL)?;
        rig.wait(LAG).await;
        rig.restart(slice::from_ref(host))?;
    }
    Ok(())
}

/// Exits then reach the agent late, as they do when it waits for its disk.
async fn stutter_keepers(rig: &mut Rig, hosts: impl Iterator<Item = &String>) -> Result<()> {
    let keepers = hosts.map(|host| keeper(host)).collect::<Result<Vec<_>>>()?;
    for _ in 0..BLINKS {
        for (signal, seconds) in [(Signal::STOP, HANDOVER), (Signal::CONT, LAG)] {
            keepers.iter().try_for_each(|keeper| kill_process(*keeper, signal))?;
            rig.wait(seconds).await;
        }
    }
    Ok(())
}

async fn stall(rig: &mut Rig, nodes: &[String]) -> Result<()> {
    for seconds in [BLINK, BLINK, RESTART, LONG] {
        pause(rig, nodes, seconds).await?;
        rig.wait(BLINK).await;
    }
    Ok(())
}

async fn isolate(rig: &mut Rig, nodes: &[String], seconds: Range<f64>) -> Result<()> {
    rig.isolate(nodes)?;
    rig.wait(seconds).await;
    rig.heal()
}

async fn cut(rig: &mut Rig, links: &[(&[String], &[String])], cut_off: &[String]) -> Result<()> {
    rig.cut(links, cut_off)?;
    rig.wait(LONG).await;
    rig.heal()
}

async fn power_loss(rig: &mut Rig, servers: &[String], seconds: Range<f64>) -> Result<()> {
    rig.cut_power(servers)?;
    rig.wait(seconds).await;
    rig.restart(servers)
}

/// Hosts deliver what they kept "about ten times as fast" as it passed. If all servers died before
/// that had been read, nobody could say whether it had come.
async fn catch_up(rig: &mut Rig, absence: Range<f64>) -> Result<()> {
    sleep(absence.end / BACKLOG_SPEED).await;
    rig.wait(LONG).await;
    Ok(())
}

/// The servers have nothing recent of the host, and must still wait their 15 s before giving it up.
async fn cold_start(rig: &mut Rig, servers: &[String], host: &[String]) -> Result<()> {
    power_loss(rig, servers, BLINK).await?;
    rig.wait(0.0..0.4).await;
    pause(rig, host, LONG).await
}

/// The follower can catch up only by a snapshot, and the power fails while old entries make way.
async fn wrap_log(rig: &mut Rig, api: &Api, servers: &[String]) -> Result<()> {
    let name = format!("bulky-{}", rig.random.random::<u32>());
    // These writes would be most of the history. The other clients' lie between them in the log.
    let mut unrecorded = api.clone();
    unrecorded.journal = Journal::create("/dev/null".as_ref())?;
    rig.kill(&servers[1..2])?;
    api.in_time("bulky writes", write_bulk(&unrecorded, &name, 0)).await??;
    rig.restart(&servers[1..2])?;
    let outage = async {
        rig.wait(LAG).await;
        power_loss(rig, servers, BLINK).await
    };
    let writes = api.in_time("more bulky writes", write_bulk(&unrecorded, &name, BULKY_WRITES));
    tokio::try_join!(async { writes.await? }, outage)?;
    api.in_time(&name, unrecorded.settle(&Request::stop(&name))).await.map(drop)
}

/// Deploys version after version of a job that no host may run, marking them from `first` on.
async fn write_bulk(api: &Api, name: &str, first: usize) -> Result<()> {
    for first in (first..first + BULKY_WRITES).step_by(BULKY_WRITERS) {
        let write = |mark| {
            let spec = json!({
                "name": name, "command": ["true"], "require": { "host": "none" },
                "env": { "BULK": format!("{mark:060000}") },
            });
            let request = Request { key: Some(format!("{name}-{mark}")), ..Request::submit(spec) };
            let api = api.clone();
            async move { api.settle(&request).await }
        };
        let writes: JoinSet<_> = (first..first + BULKY_WRITERS).map(write).collect();
        for outcome in writes.join_all().await {
            ensure!(outcome.success().is_some(), "a bulky write gave {outcome:?}");
        }
    }
    Ok(())
}

/// Receipts come late, so hosts resend, and the follower needs what passes during its copy.
async fn crawl(rig: &mut Rig, relays: &[String], follower: &[String]) -> Result<()> {
    rig.kill(follower)?;
    for round in 0..3 * BLINKS {
        if round == BLINKS {
            rig.restart(follower)?;
        }
        pause(rig, relays, ONE_REPORT).await?;
        sleep(ONE_REPORT.end / 10.0).await;
    }
    Ok(())
}

async fn replace(rig: &mut Rig, server: &[String]) -> Result<()> {
    rig.kill(server)?;
    rig.wait(RESTART).await;
    rig.remove_for_replacement(&server[0])?;
    rig.wait(BLINK).await;
    rig.restart(server)
}

/// If both acted under the name, one server would have two votes, and two logs.
async fn namesake(rig: &mut Rig, server: &[String]) -> Result<()> {
    let mut copy = rig.start_copy(&server[0])?;
    rig.wait(RESTART).await;
    isolate(rig, server, LONG).await?;
    rig.wait(RESTART).await;
    Ok(copy.kill().await?)
}

async fn revoke(rig: &mut Rig, relay: &[String], seconds: Range<f64>) -> Result<()> {
    rig.revoke(&relay[0])?;
    rig.wait(seconds).await;
    rig.kill(relay)?;
    rig.readmit(&relay[0])?;
    rig.restart(relay)?;
    rig.wait(RESTART).await;
    Ok(())
}

/// Like an operator, it waits until the cluster is whole before it takes the next node.
async fn roll(rig: &mut Rig, api: &Api, nodes: &[String]) -> Result<()> {
    for node in nodes.chunks(1) {
        api.in_time(&format!("{} to stop", node[0]), rig.stop(&node[0])).await??;
        rig.wait(BLINK).await;
        rig.restart(node)?;
        if api.wait_until_whole().await.is_err() {
            break;
        }
    }
    Ok(())
}

async fn pile_up(rig: &mut Rig, leader: &[String]) -> Result<()> {
    let (host, relay) = (rig.random.random_range(..rig.hosts.len()), rig.random.random_range(0..2));
    let (host, relay) = ([rig.hosts[host].clone()], [rig.relays[relay].clone()]);
    rig.pause(&host)?;
    rig.wait(BLINK).await;
    rig.kill(&relay)?;
    rig.wait(BLINK).await;
    rig.cut_power(leader)?;
    rig.wait(BLINK).await;
    rig.resume(&host)?;
    rig.wait(BLINK).await;
    rig.restart(&[leader, &relay].concat())
}

async fn drain(rig: &mut Rig, api: &Api, host: &[String]) -> Result<()> {
    depot::order(api, &host[0], "drain").await?;
    rig.wait(LONG).await;
    vanish(rig, host).await?;
    rig.wait(LONG).await;
    depot::order(api, &host[0], "undrain").await
}

async fn blackout(rig: &mut Rig, servers: &[String], store: &[String]) -> Result<()> {
    rig.cut_power(servers)?;
    depot::cut_power(rig).await?;
    rig.restart(&[store, servers].concat())
}

async fn lose_both(rig: &mut Rig, agent: &[String], leader: &[String]) -> Result<()> {
    rig.wait(BLINK).await;
    rig.kill(agent)?;
    power_loss(rig, leader, LAG).await?;
    rig.restart(agent)?;
    rig.wait(LONG).await;
    Ok(())
}

async fn vanish(rig: &mut Rig, node: &[String]) -> Result<()> {
    rig.isolate(node)?;
    rig.kill(node)?;
    rig.wait(RESTART).await;
    // A node that is logged as cut off and not down must be running, and this one does not listen yet.
    rig.note(node, Condition::CutOff, false);
    rig.restart(node)?;
    rig.heal()
}

async fn one_way(rig: &mut Rig, leader: &[String]) -> Result<()> {
    cut(rig, &[(&rig.network.others(leader), leader)], leader).await?;
    rig.wait(RESTART).await;
    let leader = [rig.cluster.leader().await?];
    cut(rig, &[(&leader, &rig.network.others(&leader))], &leader).await
}

/// Kills the nodes through which `stranded` reach a majority.
async fn strand(rig: &mut Rig, victims: &[String], stranded: &[String]) -> Result<()> {
    rig.kill(victims)?;
    rig.note(stranded, Condition::CutOff, true);
    rig.wait(LONG).await;
    rig.note(stranded, Condition::CutOff, false);
    rig.restart(victims)
}

async fn in_turn(
    rig: &mut Rig,
    nodes: &[String],
    seconds: Range<f64>,
    act: impl AsyncFn(&mut Rig, &[String], Range<f64>) -> Result<()>,
) -> Result<()> {
    for node in nodes.chunks(1) {
        act(rig, node, seconds.clone()).await?;
        rig.wait(BLINK).await;
    }
    Ok(())
}

/// Hits whichever server leads at the time.
async fn blink(
    rig: &mut Rig,
    servers: &[String],
    act: impl AsyncFn(&mut Rig, &[String], Range<f64>) -> Result<()>,
) -> Result<()> {
    for _ in 0..BLINKS {
        let leader = rig.cluster.leader().await.unwrap_or_else(|_| servers[0].clone());
        act(rig, &[leader], BLINK).await?;
        rig.wait(BLINK).await;
    }
    Ok(())
}

/// A bare majority acknowledges writes. One of its servers then forgets them, and finds itself with
/// the servers that never had them. Together these are a majority too, and must not act as one.
async fn amnesia(rig: &mut Rig, servers: &[String], has_old_disk: bool) -> Result<()> {
    let (knowing, lagging) = servers.split_at(servers.len() / 2 + 1);
    let (victim, keepers) = knowing.split_last().expect("a majority is not empty");
    let victims = slice::from_ref(victim);
    if has_old_disk {
        rig.pause(victims)?;
        rig.disks[victim].copy()?;
        rig.resume(victims)?;
        rig.wait(BLINK).await;
    }
    rig.isolate(lagging)?;
    rig.wait(RESTART).await;
    rig.kill(victims)?;
    rig.isolate(keepers)?;
    let disk = &rig.disks[victim];
    if has_old_disk { disk.roll_back() } else { disk.replace() }?;
    rig.restart(victims)?;
    rig.wait(LONG).await;
    rig.heal()
}

/// An agent that waits for a starved best-effort process would fall silent, and be given up.
async fn saturate(rig: &mut Rig, api: &Api, host: &str) -> Result<()> {
    let name = format!("busy-{}", rig.random.random::<u32>());
    let batch = json!({
        "name": format!("{name}-batch"), "command": ["true"], "tasks": 300,
        "cpu": 0.001, "memory": "16MiB", "require": { "host": host },
    });
    let burner = json!({
        "name": name, "command": ["tailbound", "lab", "batch", "--threads", "4"],
        "class": "reserved", "cpu": 0.02, "memory": "64MiB", "require": { "host": host },
    });
    api.settle(&Request::submit(batch)).await;
    let is_admitted = api.settle(&Request::submit(burner)).await.success().is_some();
    rig.wait(OUTAGE).await;
    if is_admitted {
        api.settle(&Request::stop(&name)).await;
    }
    Ok(())
}

/// A wrong clock could make old measurements look new, so reports come late under it.
async fn skew(rig: &mut Rig, nodes: &[String]) -> Result<()> {
    for sign in [1.0, -1.0] {
        let error = sign * rig.random.random_range(CLOCK_ERROR_SECONDS);
        nodes.iter().try_for_each(|node| clocks::set(node, error))?;
        rig.wait(RESTART).await;
        deliver_late(rig).await?;
    }
    rig.wait(RESTART).await;
    nodes.iter().try_for_each(|node| clocks::set(node, 0.0))
}

/// This moves fleet time against the counted hosts, whose windows must stay exact.
async fn drift(rig: &mut Rig, servers: &[String]) -> Result<()> {
    for sign in [1.0, -1.0, 0.0] {
        let error = sign * rig.random.random_range(CLOCK_DRIFT_SECONDS);
        servers.iter().try_for_each(|server| clocks::set(server, error))?;
        rig.wait(LONG).await;
    }
    Ok(())
}

/// Two hosts' last reports wait in paused relays, and arrive when the hosts have long been silent.
async fn deliver_late(rig: &mut Rig) -> Result<()> {
    let relays = rig.relays.clone();
    rig.pause(&relays)?;
    rig.wait(ONE_REPORT).await;
    rig.isolate(&rig.unsteady_hosts())?;
    rig.wait(LAG).await;
    rig.resume(&relays)?;
    rig.wait(RESTART).await;
    rig.heal()
}
