//! The replicas between which an inquiry moves a service's traffic, and whether that is safe and fair.

use std::collections::BTreeSet;

use tailbound_ledger::{HostId, Intent, Job, Standing, Task};
use tailbound_model::TaskId;

use super::roster::Roster;
use crate::{
    Survey,
    capacity::{Model, even_rate},
    measured::Replica,
};

/// For a few seconds, an old replica may be given this many times what it was sized for or has held.
const STRETCH: f32 = 2.0;

/// The replicas that are ready on hosts that are heard and well.
pub(super) struct Sides<'a> {
    /// Those of the present program.
    pub(super) new: Vec<Replica<'a>>,
    /// Those of the one before.
    pub(super) old: Vec<Replica<'a>>,
    /// Whether the present program has places on several hosts, ready or not.
    is_spread: bool,
    /// Both with the replicas that are away for now, if any is.
    whole: Option<Box<Self>>,
}

impl Roster<'_> {
    /// The hosts of the present program's replicas that are `chosen`.
    fn hosts_of_program(&self, chosen: impl Fn(&Task) -> bool) -> BTreeSet<HostId> {
        let is_new = |it: &&Replica| *self.job.template_of(it.task) == self.job.spec().template;
        self.filled().filter(is_new).filter(|it| chosen(it.task)).map(|it| it.host.id).collect()
    }

    /// Whether an inquiry keeps the old replicas. One may go first if the new program needs its room to
    /// reach a second host, since on one host it cannot be told from that host.
    pub(super) fn is_held_for_callers(&self) -> bool {
        self.job.inquiry().is_some()
            && (self.hosts_of_program(|it| it.intent == Intent::Run).len() > 1
                || self.hosts_of_program(|_| true).len() < 2)
    }
}

impl<'a> Sides<'a> {
    pub(super) fn of(survey: &Survey, roster: &Roster<'a>) -> Self {
        let surplus = roster.surplus.iter().map(|(it, _)| it);
        let all = roster.filled().chain(surplus).chain(&roster.control).copied();
        let (present, absent): (Vec<_>, Vec<_>) = all.partition(|it| {
            let is_heard = survey.fresh(it.host).is_some() && it.host.standing == Standing::Present;
            it.is_ready() && is_heard && it.host.sickness().is_none()
        });
        let whole =
            (!absent.is_empty()).then(|| Self::among(roster, [&*present, &absent].concat()));
        Self { whole: whole.map(Box::new), ..Self::among(roster, present) }
    }

    fn among(roster: &Roster<'a>, all: Vec<Replica<'a>>) -> Self {
        let (job, all) = (roster.job, all.into_iter());
        let (new, mut old): (Vec<_>, Vec<_>) =
            all.partition(|it| *job.template_of(it.task) == job.spec().template);
        let before = job.previous_template().map(|it| &it.spec.template);
        old.retain(|it| Some(job.template_of(it.task)) == before);
        Self { new, old, is_spread: roster.hosts_of_program(|_| true).len() > 1, whole: None }
    }

    fn all(&self) -> impl Iterator<Item = &Replica<'a>> {
        self.new.iter().chain(&self.old)
    }

    pub(super) fn have(&self, tasks: &[TaskId]) -> bool {
        let present = BTreeSet::from_iter(self.all().map(|it| it.task.id));
        tasks.iter().all(|it| present.contains(it))
    }

    fn new_hosts(&self) -> BTreeSet<HostId> {
        self.new.iter().map(|it| it.host.id).collect()
    }

    /// Whether the new program runs on several hosts.
    pub(super) fn spans_hosts(&self) -> bool {
        self.new_hosts().len() > 1
    }

    /// The replicas for spell `number`. The even ones take the two halves of the new program's hosts in
    /// turn, so that no one host's fault is in them all.
    pub(super) fn serving(&self, number: u8) -> Vec<TaskId> {
        let hosts = self.new_hosts();
        let half = usize::from(number / 2) % hosts.len().clamp(1, 2);
        let chosen = BTreeSet::from_iter(hosts.into_iter().skip(half).step_by(2));
        let new =
            self.new.iter().filter(|it| number.is_multiple_of(2) && chosen.contains(&it.host.id));
        let mut serving = Vec::from_iter(new.chain(&self.old).map(|it| it.task.id));
        serving.sort_unstable();
        serving
    }

    /// Whether both sides serve, and the old can do so alone. Trouble that shows at the replicas themselves
    /// is for their own test, which knows about hosts.
    pub(super) fn can_move_traffic(&self, survey: &Survey, job: &Job) -> bool {
        let is_alone = !self.spans_hosts();
        let is_in_trouble = |it: &Replica| {
            let seen = survey.callers_of_task(it.task).unwrap_or_default();
            it.is_breaching()
                || it.totals().failing_seconds > 1
                || it.measured.is_some_and(|(it, _)| it.warming)
                || seen.failing_for > 0
                || is_alone && seen.late_for > 0
        };
        self.new_hosts().len() > usize::from(self.is_spread)
            && self.can_old_serve(job)
            && !self.all().any(is_in_trouble)
    }

    /// Whether that would be so, if every replica were ready and heard.
    pub(super) fn could_move_traffic(&self, survey: &Survey, job: &Job) -> bool {
        self.can_move_traffic(survey, job)
            || self.whole.as_ref().is_some_and(|it| it.can_move_traffic(survey, job))
    }

    fn can_old_serve(&self, job: &Job) -> bool {
        let Some(before) = job.previous_template().filter(|_| !self.old.is_empty()) else {
            return false;
        };
        let count = self.old.len() as f32;
        let Some(promise) = &before.spec.template.promise else {
            return STRETCH * count >= before.replicas as f32;
        };
        let model = Model::of(before);
        let held = model.and_then(|it| it.proof(f32::INFINITY)).map_or(0.0, |it| it.rate);
        let each = STRETCH * even_rate(promise, before.replicas).max(held);
        let each = model.map_or(each, |it| each.min(it.rate(f32::INFINITY).high));
        let rates = self.all().filter_map(|it| it.measured).map(|(_, it)| it.breach.rate_over(3));
        let (traffic, most) = (rates.sum::<f32>(), count * each);
        self.old.len() >= before.replicas as usize || traffic <= most + 3.0 * most.sqrt()
    }
}
