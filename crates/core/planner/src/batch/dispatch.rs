//! Places queued best-effort tasks. Waiting jobs take turns, so a large one cannot starve a small one.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet, BinaryHeap, HashMap},
    time::Duration,
};

use rand::{RngExt, rngs::SmallRng};
use tailbound_ledger::{Change, HostId, Job};
use tailbound_model::{JobId, Resources};

use super::{Dispatcher, harm::expected_kept, room::Room, sharing::Sharing, spread::Spread};
use crate::{
    Survey,
    placement::{eligible_hosts, fixed_ports},
};

/// The most placements in one log entry, which bounds how long it can hold up an admission.
const MAX_PLACEMENTS: usize = 1000;
/// In its place while services are being admitted, since their entries are applied after these.
const MAX_PLACEMENTS_AMONG_ADMISSIONS: usize = 200;
/// More admissions are expected for this long after the last.
const ADMISSIONS_EXPECTED: Duration = Duration::from_secs(1);
/// The most hosts looked at in one call, so that a full cluster costs no more than an empty one.
const MAX_LOOKS: usize = 20_000;
/// The fewest hosts with room that are compared for a job; one for each task if that is more.
const SAMPLE: usize = 6;
/// The sample for a service, or a job that is known to do harm, for which few hosts may be good.
const WIDE_SAMPLE: usize = 64;

/// A host with room. The greatest is the best.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Candidate {
    /// The job's replicas near it, when they were last counted.
    crowd: Reverse<(u32, u32)>,
    rank: u32,
    host: HostId,
    /// The thousandths of its progress that the job keeps there.
    kept: u32,
    /// How many of the job's tasks it has ports for.
    ports: u32,
}

/// One call's view of the hosts, with its own placements charged.
struct Round<'a> {
    survey: Survey<'a>,
    /// Only ever looked up, so its order cannot reach a decision.
    rooms: HashMap<HostId, Room<'a>>,
    /// Hosts that were given a task with a fixed port, which the ledger does not show yet.
    ports_given: BTreeSet<HostId>,
    looks: usize,
    /// Needs that a walk of every host has failed to meet.
    hopeless: Vec<(&'a BTreeMap<String, String>, Resources, Sharing)>,
}

impl Dispatcher {
    pub(super) fn place_waiting(&mut self, survey: &Survey) -> Vec<Change> {
        let waiting = survey.ledger.waiting();
        let mut round = Round {
            survey: *survey,
            rooms: HashMap::new(),
            ports_given: BTreeSet::new(),
            looks: 0,
            hopeless: Vec::new(),
        };
        let (mut changes, mut placed) = (Vec::new(), 0);
        let most = most_placements(survey);
        let turn = (most / waiting.len().max(1)).max(32);
        let first = self.next_job;
        for &id in waiting.range(first..).chain(waiting.range(..first)) {
            if placed >= most || round.looks >= MAX_LOOKS {
                break;
            }
            let Some(job) = survey.ledger.job(id) else { continue };
            let hosts = round.place(&mut self.rng, job, turn.min(job.queued() as usize));
            placed += hosts.len();
            // A job that found nothing keeps its turn, unless the search had to stop at it.
            if !hosts.is_empty() || round.looks >= MAX_LOOKS {
                self.next_job = JobId(id.0 + 1);
            }
            if !hosts.is_empty() {
                changes.push(Change::Dispatch { job: id, hosts });
            }
        }
        changes
    }
}

fn most_placements(survey: &Survey) -> usize {
    let newest = survey.ledger.tended_from(JobId(0)).next_back();
    let admitting = newest.is_some_and(|job| {
        job.class().is_committed() && survey.since(job.declared) < ADMISSIONS_EXPECTED
    });
    if admitting { MAX_PLACEMENTS_AMONG_ADMISSIONS } else { MAX_PLACEMENTS }
}

impl<'a> Round<'a> {
    fn room(&mut self, host: HostId) -> &mut Room<'a> {
        let survey = self.survey;
        self.rooms.entry(host).or_insert_with(|| Room::measure(&survey, survey.ledger.host(host)))
    }

    /// Charges one task of `job` to the host, unless its fixed ports may have just been given away.
    fn charge(&mut self, host: HostId, job: &Job) -> bool {
        let fixed = fixed_ports(&job.spec().template.ports).next().is_some();
        let free = !fixed || self.ports_given.insert(host);
        if free {
            self.room(host).charge(job.size());
        }
        free
    }

    /// Hosts for up to `count` of the job's next tasks, in the order of its queue.
    fn place(&mut self, rng: &mut SmallRng, job: &'a Job, count: usize) -> Vec<HostId> {
        let (survey, size) = (self.survey, job.size());
        let mut hosts = Vec::new();
        // A task that is being moved goes where there was found to be room for it.
        for host in job.queue().take(count).map_while(|task| task.bound_for) {
            let open = survey.ledger.host(host);
            if survey.suits(open, job).and_then(|()| survey.port_room(open, job, None)).is_err()
                || size.memory > self.room(host).memory
                || !self.charge(host, job)
            {
                break;
            }
            hosts.push(host);
        }

        let mut sharing = Sharing::of(&survey, job);
        let mut best = self.sample(rng, job, count - hosts.len(), sharing);
        let mut spread =
            (Spread::applies(job) && !best.is_empty()).then(|| Spread::of(survey.ledger, job));
        while hosts.len() < count
            && let Some(candidate @ Candidate { host, kept, ports, .. }) = best.pop()
        {
            let crowd = Reverse(spread.as_ref().map_or((0, 0), |spread| spread.crowd(host)));
            if crowd != candidate.crowd {
                best.push(Candidate { crowd, ..candidate });
                continue;
            }
            if !self.room(host).takes(size, sharing) || !self.charge(host, job) {
                continue;
            }
            hosts.push(host);
            spread.iter_mut().for_each(|spread| spread.add(host));
            sharing = sharing.after_first();
            if ports > 1 {
                best.push(Candidate { rank: rank(self.room(host), size, kept, rng), ..candidate });
            }
        }
        hosts
    }

    /// A random sample of the hosts that have room.
    fn sample(
        &mut self,
        rng: &mut SmallRng,
        job: &'a Job,
        count: usize,
        sharing: Sharing,
    ) -> BinaryHeap<Candidate> {
        let (survey, size, require) = (self.survey, job.size(), &job.spec().require);
        let mut best = BinaryHeap::new();
        self.looks += 1;
        let hopeless = self.hopeless.iter().any(|(labels, least, shared)| {
            *labels == require && least.fits(size) && sharing <= *shared
        });
        if count == 0 || hopeless {
            return best;
        }
        let plain = job.harms.is_empty() && job.spec().shape.is_batch();
        let wanted = count.max(if plain { SAMPLE } else { WIDE_SAMPLE });
        let mut any_room = false;
        for host in eligible_hosts(survey.ledger, require, rng) {
            self.looks += 1;
            if survey.suits(host, job).is_err() || size.memory > host.spare_memory() {
                continue;
            }
            let room = self.room(host.id);
            if !room.takes(size, sharing) {
                continue;
            }
            any_room = true;
            if let Ok(ports) = survey.port_room(host, job, None) {
                let kept = (expected_kept(&survey, job, None, room) * 1000.0) as u32;
                let rank = rank(room, size, kept, rng);
                best.push(Candidate { crowd: Reverse((0, 0)), rank, host: host.id, kept, ports });
            }
            if best.len() >= wanted {
                break;
            }
        }
        if !any_room {
            self.hopeless.push((require, size, sharing));
        }
        best
    }
}

fn rank(room: &Room, size: Resources, kept_thousandths: u32, rng: &mut SmallRng) -> u32 {
    (room.appeal(size, kept_thousandths as f32 / 1000.0) * 1e6) as u32 + rng.random_range(0..1000)
}
