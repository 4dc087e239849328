//! Whether a host's trouble is its own. Each symptom counts only if other hosts are seen not to have it.

use tailbound_ledger::{Host, HostId, Sickness, Symptom};
use tailbound_model::counted;
use tailbound_wire::{BudgetState, Delivery, Tail};

use crate::{
    CallerEvidence, Survey,
    assess::describe,
    measured::{HostView, Replica},
};

/// The other hosts, or the replicas on them, with which a host is compared.
const COMPARED: usize = 8;
/// Those hosts are looked for among this many.
const SEARCHED: u32 = 32;
/// A breach of this many windows is no hiccup.
const LASTING_WINDOWS: u8 = 4;
/// One caller, or one replica, may itself be the sick one.
const SEVERAL: usize = 2;
/// A replica with this many times the traffic that has held may be late on any host.
const UNEVEN: f32 = 1.5;
/// So many good windows with traffic show that a host serves well.
const PROOF_WINDOWS: u8 = 30;

/// Trouble that a host has, and others do not.
pub(super) struct Finding {
    pub(super) symptom: Symptom,
    pub(super) reason: String,
    /// Otherwise it may be the trouble of one replica.
    pub(super) blames_host: bool,
}

pub(super) fn diagnose(survey: &Survey, host: &Host) -> Option<Finding> {
    flapping(survey, host).or_else(|| {
        let (view, _) = survey.fresh(host)?;
        let replicas = serving(host, view);
        packet_loss(survey, view, &replicas).or_else(|| lateness(survey, host, &replicas))
    })
}

/// Whether the host is seen to do well what it did badly.
pub(super) fn has_recovered(survey: &Survey, host: &Host, sickness: &Sickness) -> bool {
    let Some((view, _)) = survey.fresh(host) else { return false };
    match sickness.symptom {
        Symptom::Flapping => true,
        Symptom::PacketLoss => view.digest.delivery.is_some_and(|it| !is_lossy(it)),
        Symptom::Unreachable => {
            let seen =
                serving(host, view).into_iter().filter_map(|it| survey.callers_of_task(it.task));
            most(seen.map(|it| is_content(&it)))
        }
        // A replica with a loose target may have held all along.
        Symptom::Slow => serving(host, view).iter().any(|it| {
            it.measured.is_some_and(|(resident, usage)| {
                let was_late = matches!(resident.tail, Tail::Measured { worst, .. } if worst > 1.0);
                (was_late || it.task.assigned > sickness.since)
                    && usage.breach.has_held
                    && resident.requests > 0
                    && resident.budget.good_for >= PROOF_WINDOWS
                    && usage.totals.clean_seconds > 0
            })
        }),
    }
}

fn serving<'a>(host: &'a Host, view: &'a HostView) -> Vec<Replica<'a>> {
    let replicas = view.residents().filter_map(|measured| {
        Some(Replica { task: host.tasks.get(&measured.0.task)?, host, measured: Some(measured) })
    });
    replicas.filter(Replica::is_ready).collect()
}

/// Whether there are more votes for than against.
pub(crate) fn most(votes: impl Iterator<Item = bool>) -> bool {
    votes.map(|vote| if vote { 1 } else { -1 }).sum::<i32>() > 0
}

/// A relay or server that is cut off makes many hosts seem to flap together.
fn flapping(survey: &Survey, host: &Host) -> Option<Finding> {
    let (outages, slots) = (survey.view(host)?.outages, survey.ledger.host_slots());
    let (count, within) = outages.flapping(survey.now)?;
    // A gap that all hosts shared may be long enough for an outage on only one of them.
    if !outages.are_clear_of(count, survey.fleet.deaf_until) {
        return None;
    }
    let offsets = (1..slots).step_by((slots / SEARCHED).max(1) as usize);
    let others = offsets.map(|offset| survey.ledger.host(HostId((host.id.0 + offset) % slots)));
    let is_steady = |other| {
        survey.fresh(other).is_some_and(|(view, _)| !outages.coincide(count, &view.outages))
    };
    let (steady, shaky): (Vec<_>, Vec<_>) =
        others.filter(|it| it.is_open()).partition(|it| is_steady(it));
    (steady.len() > 2 * shaky.len()).then(|| Finding {
        symptom: Symptom::Flapping,
        reason: format!(
            "it was cut off {count} times in {} s, while other hosts were heard",
            within.as_secs()
        ),
        blames_host: true,
    })
}

fn is_lossy(delivery: Delivery) -> bool {
    delivery.lossy > delivery.clients / 2
}

fn packet_loss(survey: &Survey, view: &HostView, replicas: &[Replica]) -> Option<Finding> {
    let ours = view.digest.delivery.filter(|it| is_lossy(*it))?;
    let peers = replicas.iter().flat_map(|it| survey.peers(it)).take(COMPARED);
    let theirs = peers.filter_map(|peer| survey.fresh(peer.host)?.0.digest.delivery);
    // A lone client, such as a load balancer, must be seen to lose nothing on its way to other hosts.
    let comparable =
        theirs.filter(|it| usize::from(ours.lossy) >= SEVERAL || it.busiest == ours.busiest);
    most(comparable.map(|it| !is_lossy(it) && it.resent_per_mille <= ours.resent_per_mille / 4)).then(|| Finding {
        symptom: Symptom::PacketLoss,
        reason: format!(
            "it loses packets: it sent {}% again, to {} of {}, while its services' other hosts did not",
            f32::from(ours.resent_per_mille) / 10.0,
            ours.lossy,
            counted(ours.clients, "client")
        ),
        blames_host: true,
    })
}

fn complaints(seen: &CallerEvidence) -> u32 {
    seen.late_for + seen.failing_for
}

fn is_content(seen: &CallerEvidence) -> bool {
    seen.reached_by - seen.late_for > complaints(seen)
}

/// What one replica says of its host.
#[derive(Clone, Copy, PartialEq)]
enum Witness {
    Well,
    /// It is late, and its peers on other hosts are not.
    LateHereOnly,
    /// It is late, and has no peer to compare with.
    Late,
    /// It measures nothing wrong, but several callers complain of it and not of its peers.
    Unreached,
}

fn testify(survey: &Survey, replica: &Replica) -> Option<Witness> {
    let (resident, usage) = replica.measured.filter(|(resident, _)| !resident.warming)?;
    if usage.breach.lasted >= LASTING_WINDOWS
        && resident.budget.bad_for > 0
        && !usage.breach.is_fitful()
    {
        let peers = Vec::from_iter(survey.peers(replica).filter(|it| it.tail().is_some()));
        let is_explained =
            survey.is_pressed(replica) || survey.has_too_much_traffic(replica, &peers);
        return match peers.is_empty() {
            _ if is_explained => None,
            true => Some(Witness::Late),
            false => most(peers.iter().map(Replica::is_well)).then_some(Witness::LateHereOnly),
        };
    }
    let seen = survey.callers_of_task(replica.task);
    if resident.budget.state != BudgetState::Within || resident.budget.bad_for > 0 {
        None
    } else if seen.is_some_and(|it| complaints(&it) as usize >= SEVERAL && !is_content(&it)) {
        let peers = survey.peers(replica).filter_map(|it| survey.callers_of_task(it.task));
        most(peers.map(|it| is_content(&it))).then_some(Witness::Unreached)
    } else {
        (resident.requests > 0).then_some(Witness::Well)
    }
}

fn lateness(survey: &Survey, host: &Host, replicas: &[Replica]) -> Option<Finding> {
    let witnesses =
        Vec::from_iter(replicas.iter().filter_map(|it| Some((testify(survey, it)?, it))));
    let find = |wanted| witnesses.iter().find(|(witness, _)| *witness == wanted).map(|it| it.1);
    let ill = witnesses.iter().filter(|(witness, _)| *witness != Witness::Well).count();
    // Services with loose targets hold on a slow host too.
    let is_widespread = 3 * ill >= witnesses.len();
    let share = format!("{ill} of its {} with traffic", counted(witnesses.len(), "replica"));
    if let Some(example) = find(Witness::LateHereOnly) {
        return Some(Finding {
            symptom: Symptom::Slow,
            reason: format!(
                "it has turned slow for {share}, while replicas elsewhere are well: {}",
                describe(example)
            ),
            blames_host: is_widespread && (ill >= SEVERAL || host.is_on_probation()),
        });
    }
    let callers = complaints(&survey.callers_of_task(find(Witness::Unreached)?.task)?);
    Some(Finding {
        symptom: Symptom::Unreachable,
        reason: format!(
            "{callers} callers fail on or wait for {share}, but not replicas elsewhere"
        ),
        blames_host: is_widespread,
    })
}

impl Replica<'_> {
    /// Whether it is measured, and within its target.
    pub(crate) fn is_well(&self) -> bool {
        !self.is_breaching() && self.tail().is_some_and(|tail| tail < 1.0)
    }
}

impl<'a> Survey<'a> {
    /// A few of the oldest replicas of the same version on other hosts.
    pub(crate) fn peers(&self, of: &Replica) -> impl Iterator<Item = Replica<'a>> + use<'a> {
        let (survey, ledger, host, revision) = (*self, self.ledger, of.host.id, of.task.revision);
        let tasks = ledger.job(of.task.job).into_iter().flat_map(|job| ledger.tasks_of(job));
        let others = tasks.filter(move |(task, _)| {
            task.host != host && task.revision == revision && task.was_ready()
        });
        others.take(COMPARED).map(move |(task, host)| Replica {
            task,
            host,
            measured: survey.fresh(host).and_then(|(view, _)| view.resident(task.id)),
        })
    }

    /// Whether it gets far more traffic than it, its well `peers` or its program have been seen to hold.
    pub(crate) fn has_too_much_traffic(&self, replica: &Replica, peers: &[Replica]) -> bool {
        let rate = |it: &Replica| it.measured.map_or(0.0, |(_, usage)| usage.recent.rate);
        let model = self.ledger.job(replica.task.job).and_then(|job| self.model(job));
        let proven = model.and_then(|model| model.proof(f32::INFINITY)).map(|point| point.rate);
        let own = replica.measured.map(|(_, usage)| usage.breach.held_rate);
        let held = peers.iter().filter(|it| it.is_well()).map(rate).chain(proven).chain(own);
        rate(replica) > UNEVEN * held.fold(0.0, f32::max)
    }
}
