//! Places queued best-effort tasks in idle room. A task stays queued until there is some.

use std::{cmp::Reverse, sync::Arc, time::Duration};

use rand::seq::SliceRandom;
use tailbound_ledger::{BatchChange, Change, Host, HostId, Job, Ledger, Task};
use tailbound_model::JobId;

use super::{
    Dispatcher,
    forecast::length,
    line::Line,
    openings::Openings,
    overfill::overfill,
    reclaim::{Departures, Reclaimer, is_due, place_reclaimed},
    room::{Need, Room},
    round::Round,
    spread::Spread,
};
use crate::{Survey, placement::eligible_hosts};

/// The most placements in one log entry, which bounds how long it can hold up an admission.
const MAX_PLACEMENTS: usize = 1000;
/// In its place while services are being admitted, since their entries are applied after these.
const MAX_PLACEMENTS_AMONG_ADMISSIONS: usize = 200;
/// Or this many for each second since the last call. Where commits are slow, so is every admission, and
/// a longer entry adds the same share to that.
const RATE_AMONG_ADMISSIONS: f32 = 30_000.0;
/// In its place while reports wait. Their starts and ends take well under an entry's worth of reports.
const MAX_PLACEMENTS_IN_CONGESTION: usize = 100;
/// That applies once this many starts are unconfirmed: under a second of the log's work.
const MAX_UNCONFIRMED: u64 = 2000;
/// More admissions are expected for this long after the last.
const ADMISSIONS_EXPECTED: Duration = Duration::from_secs(1);
/// The most hosts looked at in one call.
const MAX_LOOKS: usize = 20_000;
/// Hosts with room that are compared for a job, beyond one for each task.
pub(super) const SAMPLE: usize = 32;
/// Once one call has placed this many tasks, it compares only one host for each, and at least a few.
const HURRY: usize = 16;
const HURRIED_SAMPLE: usize = 4;
/// A job's turn is its share of the hosts with room, up to this many tasks. Replicas take it whole,
/// since counting where the others are costs more than placing them.
const MAX_TURN: usize = 250;
/// The most teams below their shares whose jobs are reviewed out of turn in one patrol.
const SHORT_TEAMS: usize = 32;
/// A host that is less safe than another by this share is as good.
pub(super) const AS_SAFE: f32 = 0.25;

impl Dispatcher {
    /// In a patrol, the `reviewed` jobs may also share busy CPU, and teams may take room back.
    pub(super) fn place_waiting(
        &mut self,
        survey: &Survey,
        reviewed: Option<Vec<JobId>>,
    ) -> Vec<Change> {
        let Self {
            rng,
            line,
            openings,
            mover,
            reservations,
            clearings,
            departures,
            learner,
            congested,
            called,
            ..
        } = self;
        let Survey { ledger, now, .. } = *survey;
        let turn = now.since(std::mem::replace(called, now));
        reservations.retain(|it| it.stands(survey));
        if ledger.waiting().is_empty() {
            openings.behind = false;
            clearings.clear();
            return Vec::new();
        }
        openings.follow(ledger, now);
        let congested = *congested && ledger.counts().placed >= MAX_UNCONFIRMED;
        let (mut round, most) = (
            Round::new(*survey, rng, reservations, clearings),
            most_placements(survey, congested, turn),
        );
        openings.focus(ledger.counts().queued, most, congested);
        for job in mover.moving().filter_map(|id| ledger.job(id)) {
            place_moved(&mut round, job);
        }
        for (job, host) in usable_ways(ledger) {
            place_in_way(&mut round, job, host);
        }
        place_reclaimed(&mut round, line);
        while !openings.hosts().is_empty()
            && round.placed < most
            && round.looks < MAX_LOOKS
            && let Some(place) = line.next()
        {
            let Some(job) = ledger.job(place.job).filter(|job| round.left(job) > 0) else {
                continue;
            };
            let fair =
                if Spread::applies(job) { MAX_TURN } else { openings.hosts().len() / line.len() };
            // While there is room, each further turn in one call is twice as long.
            let turn = fair
                .max(round.given(job))
                .clamp(1, MAX_TURN)
                .min(line.shares.longest_turn(place.team, job))
                .max(openings.shortest_turn(line.len()))
                .min(round.left(job))
                .min(most - round.placed);
            let (looks, suited) = (round.looks, round.suited);
            match place_in_room(&mut round, line, openings, job, turn) {
                0 if openings.hosts().is_empty() => {}
                0 => line.rest(place, round.looks - looks, round.suited > suited),
                count => line.serve(job, count, now),
            }
        }
        openings.behind = round.placed >= if round.looks < MAX_LOOKS { most } else { HURRY };
        let evictions = reviewed.map(|jobs| review(&mut round, line, departures, jobs, most));
        for (job, is_unused) in round.passed_over() {
            line.pass_over(job, is_unused, now);
        }
        let mut changes = round.finish();
        for change in &changes {
            if let Change::Batch(BatchChange::Dispatch { job, .. }) = change {
                ledger.job(*job).inspect(|job| learner.watch(job, now));
            }
        }
        changes.extend(evictions.into_iter().flatten());
        changes
    }
}

/// Lets jobs share or reserve busy hosts, and returns the evictions for teams that stay short.
fn review(
    round: &mut Round,
    line: &mut Line,
    departures: &mut Departures,
    mut jobs: Vec<JobId>,
    most: usize,
) -> Vec<Change> {
    let Survey { ledger, now, .. } = round.survey;
    // The search may have to stop short of some, and those must not be the same each time.
    let mut short = Vec::from_iter(line.shares.short(now));
    short.shuffle(round.rng);
    short.sort_by_key(|(.., has_nothing)| !has_nothing);
    // Half of the turns go to any short team, in case no host suits those that have nothing.
    short.get_mut(SHORT_TEAMS / 2..).unwrap_or_default().shuffle(round.rng);
    let mut claims = Vec::new();
    for (team, short_for, has_nothing) in short.into_iter().take(SHORT_TEAMS) {
        for job in line.claimants(team) {
            jobs.extend((!jobs.contains(&job)).then_some(job));
            claims.extend(is_due(short_for, has_nothing).then_some((job, team, short_for)));
        }
    }
    let mut jobs: Vec<_> = jobs.into_iter().filter_map(|id| ledger.job(id)).collect();
    jobs.shuffle(round.rng);
    jobs.sort_by_cached_key(|job| {
        let team = line.shares.id(job.name().team());
        (line.shares.rank(team), Reverse(job.spec().priority))
    });
    for job in jobs {
        overfill(round, line, job, most);
    }
    // While the log is what holds tasks up, evictions would start none sooner.
    claims.retain(|_| round.placed < most);
    if claims.is_empty() {
        return Vec::new();
    }
    let mut reclaimer = Reclaimer::new(round, &mut line.shares, departures.hosts(ledger));
    for (job, team, waited) in claims {
        ledger.job(job).inspect(|job| reclaimer.reclaim(job, team, waited));
    }
    reclaimer.evictions
}

fn most_placements(survey: &Survey, congested: bool, turn: Duration) -> usize {
    if congested {
        return MAX_PLACEMENTS_IN_CONGESTION;
    }
    let newest = survey.ledger.tended_from(JobId(0)).next_back();
    let admitting = newest.is_some_and(|job| {
        job.class().is_committed() && survey.since(job.declared) < ADMISSIONS_EXPECTED
    });
    let due = (turn.as_secs_f32() * RATE_AMONG_ADMISSIONS) as usize;
    if admitting {
        due.clamp(MAX_PLACEMENTS_AMONG_ADMISSIONS, MAX_PLACEMENTS)
    } else {
        MAX_PLACEMENTS
    }
}

/// The hosts on which an old replica has made way, and on which its successor will fit once the tasks
/// that are stopping have ended. If other work has taken that room, nothing is kept for it.
pub(super) fn usable_ways(ledger: &Ledger) -> impl Iterator<Item = (&Job, &Host)> {
    ledger.ways().filter(|(job, host)| {
        let stopping = host.tasks.values().filter(|task| task.is_stopping());
        let freed = stopping.map(|task| task.size.memory).sum();
        let spec = &job.next_release().spec;
        spec.template.memory <= host.free().memory + freed - host.best_effort.memory
            && ledger.missing_label(host, spec).is_none()
    })
}

/// A replica gets the room that its predecessor gave up. Until it fits, nothing else goes there.
fn place_in_way<'a>(round: &mut Round<'a>, job: &'a Job, host: &'a Host) {
    let is_leaving = |task: &Arc<Task>| task.job == job.id && task.is_stopping();
    if host.tasks.values().any(is_leaving) {
        return round.close(host.id);
    }
    if round.left(job) == 0 || !round.suits(host, job) {
        return;
    }
    let need = Need::of(job);
    let fits = round.survey.fresh(host).is_some() && round.room(host.id).holds(&need);
    if !fits || !round.give(host.id, job, &need) {
        round.close(host.id);
    }
}

/// A task that is being moved goes where it was found to be better off.
fn place_moved<'a>(round: &mut Round<'a>, job: &'a Job) {
    let need = Need::of(job);
    for host in job.queue().map_while(|task| task.bound_for).take(job.startable_alike()) {
        let fits =
            round.suits(round.survey.ledger.host(host), job) && round.room(host).holds(&need);
        if !fits || !round.give(host, job, &need) {
            break;
        }
    }
}

/// The least welcome that the job accepts by now.
///
/// A task that runs where it is held back takes longer by the odds of that. So it waits for the
/// safest kind of host until it has waited that long, which costs at most twice the best choice.
pub(super) fn least_welcome<'a>(
    round: &mut Round<'a>,
    job: &'a Job,
    need: &Need,
    waited: Duration,
) -> f32 {
    let survey = round.survey;
    let mut safest = 0.0_f32;
    let hosts = eligible_hosts(survey.ledger, &job.next_release().spec.require, round.rng);
    for host in hosts.take(2 * SAMPLE) {
        if safest < 1.0 - AS_SAFE / 4.0 && round.suits(host, job) && survey.fresh(host).is_some() {
            safest = safest.max(round.room(host.id).welcome(need));
        }
    }
    (1.0 / (1.0 / safest + waited.div_duration_f32(length(job)))).min(safest * (1.0 - AS_SAFE))
}

/// Places up to `count` of the job's tasks, and returns how many.
fn place_in_room<'a>(
    round: &mut Round<'a>,
    line: &Line,
    openings: &mut Openings,
    job: &'a Job,
    count: usize,
) -> usize {
    let (survey, need) = (round.survey, Need::of(job));
    let named =
        job.next_release().spec.require.get("host").and_then(|name| survey.ledger.host_named(name));
    let listed = openings.search(round.rng).take_while(|_| named.is_none());
    let needed = openings.needed_for(count);
    let wanted = if round.placed < HURRY { needed + SAMPLE } else { needed.max(HURRIED_SAMPLE) };
    let (mut hosts, mut full, mut least) = (Vec::<HostId>::new(), Vec::new(), None);
    for id in named.map(|host| host.id).into_iter().chain(listed) {
        let host = survey.ledger.host(id);
        if !round.suits(host, job) || need.memory > host.spare_memory() {
            full.extend((!host.is_open()).then_some(id));
            continue;
        }
        let room = round.room(id);
        if !room.takes(&need) {
            full.extend((!room.has_idle(1.0)).then_some(id));
            continue;
        }
        let welcome = room.welcome(&need);
        if welcome < 1.0 - AS_SAFE && least.is_none() {
            least = Some(least_welcome(round, job, &need, line.choosy(job.id, survey.now)));
        }
        if Some(welcome) < least {
            round.pass_over(job, id);
        } else if hosts.len() < wanted {
            hosts.push(id);
        } else {
            break;
        }
    }
    full.into_iter().for_each(|host| openings.drop_full(host));
    round.place(job, &need, (&hosts, count), |room: &Room| room.takes(&need))
}
