//! What a new version starts from: the profile of its program, and the size or refusal that follows.

use std::sync::Arc;

use tailbound_ledger::{Cause, Job, Refusal, Release};
use tailbound_model::{JobSpec, Millicores, Origin, Point, Profile, Promise, Shape, Template};

use super::{Losses, Model, even_rate, reservation};
use crate::Survey;

/// The most jobs of one command that are looked at for the same program.
const MAX_TWINS: usize = 16;
/// A measured tail rules a tighter target out once it is this many times over it.
const HOPELESS_TAIL: f32 = 1.25;

/// How a version begins.
pub(crate) struct Start {
    pub(crate) profile: Option<Arc<Profile>>,
    pub(crate) replicas: u32,
    /// What each replica should reserve, then what it may make do with.
    pub(crate) sizes: Vec<Millicores>,
    /// If the size is not the declared one: why, and what to do if it does not fit.
    pub(crate) evidence: Option<String>,
    pub(crate) advice: String,
}

impl Start {
    fn declared(spec: &JobSpec) -> Self {
        let (replicas, sizes) = (spec.shape.count(), vec![spec.cpu]);
        Self { profile: None, replicas, sizes, evidence: None, advice: String::new() }
    }
}

pub(crate) fn is_same_program(ours: &Template, theirs: &Template) -> bool {
    (&theirs.command, &theirs.image) == (&ours.command, &ours.image)
        && (&theirs.env, &theirs.secrets) == (&ours.env, &ours.secrets)
}

/// The measured jobs that run the same program, oldest first.
pub(crate) fn twins<'a>(survey: &Survey<'a>, ours: &Template) -> impl Iterator<Item = &'a Job> {
    let same_command = survey.ledger.profiled(&ours.command).take(MAX_TWINS);
    same_command.filter(|twin| is_same_program(ours, &twin.spec().template))
}

/// The profile of `release`, judged against the targets of `asked`.
fn retargeted(release: &Release, asked: &Promise) -> Option<Profile> {
    let mut profile = Profile::clone(release.profile.as_ref()?);
    let held = &release.spec.template.promise.as_ref()?.targets;
    let ([held], [asked]) = (held.as_slice(), asked.targets.as_slice()) else {
        return Some(if *held == asked.targets { profile } else { as_guess(profile) });
    };
    for point in
        profile.points.iter_mut().filter(|point| held != asked && point.origin.tells_tail())
    {
        point.tail *= held.latency.div_duration_f32(asked.latency);
        let proves = point.held && point.tail <= 1.0 && asked.quantile <= held.quantile;
        let refutes = point.tail > HOPELESS_TAIL && asked.quantile >= held.quantile;
        point.held = proves;
        point.origin = if proves || refutes { point.origin } else { Origin::CpuOnly };
    }
    // Light traffic wakes cold cores, and may have a longer tail than heavy traffic.
    let proven = profile
        .points
        .iter()
        .rposition(|point| point.held && point.origin.tells_tail())
        .unwrap_or(0);
    for point in
        profile.points[..proven].iter_mut().filter(|point| !point.held && point.origin.tells_tail())
    {
        point.origin = Origin::CpuOnly;
    }
    Some(profile)
}

fn as_guess(profile: Profile) -> Profile {
    let costed = profile.points.into_iter().filter(|point| point.cores > 0.0);
    let points = costed.map(|point| Point { origin: Origin::Guess, ..point }).collect();
    Profile { points, workers: None, ..profile }
}

impl<'a> Survey<'a> {
    /// How a version with `spec` begins after `before`, or why its promise is out of reach.
    pub(crate) fn start(
        &self,
        before: Option<&'a Job>,
        spec: &JobSpec,
        cause: Cause,
    ) -> Result<Start, Refusal> {
        let declared = Start::declared(spec);
        let Some(promise) = &spec.template.promise else { return Ok(declared) };
        let running = before.filter(|job| !job.stopped);
        let releases =
            || running.into_iter().flat_map(|job| [&job.current].into_iter().chain(&job.stable));
        let is_ours = |release: &&Release| is_same_program(&spec.template, &release.spec.template);
        let own = releases().filter(is_ours).find_map(|release| retargeted(release, promise));
        let same_guess = running.filter(|job| job.spec().cpu == spec.cpu);
        let earlier = || Some(as_guess(retargeted(&same_guess?.current, promise)?));

        let twin = own.is_none().then(|| self.lesson(spec)).flatten();
        let mut start = match (own, twin) {
            // Going back is never refused, and what the version left behind has shown is not held against it.
            _ if cause == Cause::Rollback => {
                let stable = running.and_then(|job| job.stable.as_ref());
                Start { profile: stable.and_then(|stable| stable.profile.clone()), ..declared }
            }
            (Some(mut profile), _) if cause == Cause::Restart => {
                // Its files may have changed, so what it could not do is tried again.
                profile.points.retain(|point| point.held || !point.origin.tells_tail());
                Start { profile: Some(Arc::new(profile)), ..declared }
            }
            (Some(profile), _) => self.start_from(spec, profile, running)?,
            (None, Some(twin)) => self.start_like(spec, twin)?,
            (None, None) => match earlier() {
                Some(guess) => self.start_from(spec, guess, running)?,
                None => declared,
            },
        };
        // What was settled for the same figures stands, so that a deploy resizes nothing.
        let rate = |spec: &JobSpec| spec.template.promise.as_ref().map(|promise| promise.rate);
        let figures = (spec.cpu, &spec.shape, rate(spec));
        if let Some(same) =
            releases().find(|it| (it.spec.cpu, &it.spec.shape, rate(&it.spec)) == figures)
        {
            (start.sizes, start.replicas) = (vec![same.cpu], same.replicas.max(start.replicas));
        } else if start.profile.is_none() && spec.load_test.is_some() {
            // Its test will tell what it needs, so a guess that does not fit is no reason to refuse.
            start.sizes.extend([2, 4, 8].map(|part| Millicores((spec.cpu.0 / part).max(1))));
        }
        Ok(start)
    }

    /// The job from which `spec` can learn what its requests cost.
    pub(crate) fn lesson(&self, spec: &JobSpec) -> Option<&'a Job> {
        let is_warm = |point: &Point| point.cores > 0.0 && point.cold <= 1.0;
        twins(self, &spec.template)
            .filter(|twin| twin.name() != &spec.name)
            .find(|twin| self.model(twin).is_some_and(|model| model.points().iter().any(is_warm)))
    }

    /// Goes by another job of the same program. Its requests may differ, so it proves nothing.
    pub(crate) fn start_like(&self, spec: &JobSpec, twin: &Job) -> Result<Start, Refusal> {
        let promise = spec.template.promise.as_ref();
        let mut profile = promise.and_then(|it| retargeted(&twin.current, it)).unwrap_or_default();
        profile.points.retain(|point| point.held || point.origin != Origin::Traffic);
        let mut start = self.start_from(spec, profile, None)?;
        start.profile = start.profile.map(|it| Arc::new(as_guess(Profile::clone(&it))));
        start.sizes.truncate(1);
        if spec.load_test.is_none() && spec.cpu != twin.spec().cpu {
            // An owner who declares more may know of a difference.
            start.sizes[0] = start.sizes[0].max(spec.cpu);
        }
        let evidence = start.evidence.filter(|_| start.sizes[0] != spec.cpu);
        start.evidence = evidence.map(|it| format!("{} runs the same program. {it}", twin.name()));
        Ok(start)
    }

    fn start_from(
        &self,
        spec: &JobSpec,
        profile: Profile,
        running: Option<&'a Job>,
    ) -> Result<Start, Refusal> {
        let (Some(promise), Shape::Service { mut replicas, max_replicas }) =
            (&spec.template.promise, spec.shape.clone())
        else {
            return Ok(Start::declared(spec));
        };
        let model = Model::new(&profile, promise);
        let survivors = |replicas| match running {
            Some(job) if job.current.replicas == replicas => Losses::of(job).survivors(replicas),
            _ => Losses::spread(replicas, self.hosts_for(spec)).survivors(replicas),
        };
        let each = model.rate(f32::INFINITY);
        let duty = even_rate(promise, survivors(replicas));
        // A promise that was accepted can always be deployed again, or it could not be mended.
        let held =
            running.and_then(|job| Some((job.spec().template.promise.as_ref()?, job.spec())));
        let is_tighter = held.is_none_or(|(held, _)| {
            !promise
                .targets
                .iter()
                .all(|ours| held.targets.iter().any(|it| is_no_tighter(ours, it)))
        });
        let is_busier =
            held.is_some_and(|(held, old)| duty > even_rate(held, survivors(old.shape.count())));
        // A target that it has met at no rate is hardly met at a somewhat lower one.
        let most = if is_tighter && each.low == 0.0 && model.knee().is_some() {
            each.high / 2.0
        } else {
            each.high
        };
        if duty >= most && (is_tighter || is_busier) {
            let enough = self.replicas_for(spec, promise.rate as f32, each.low);
            replicas = enough.filter(|count| *count <= max_replicas).ok_or_else(|| {
                let reason = self.out_of_reach(spec, model, survivors(replicas), f32::INFINITY);
                Refusal::Impossible(format!("promise: {reason}"))
            })?;
        }
        let mut start = Start { replicas, ..Start::declared(spec) };
        let duty = even_rate(promise, survivors(replicas));
        let host = running.and_then(|job| job.live.values().next()).map(|id| self.ledger.host(*id));
        let worth = host.map_or(1.0, Self::worth);
        if let Some(cores) = model.cores_however_far(duty) {
            let [least, most] = [cores.low, cores.high].map(|it| reservation(spec, it / worth));
            let is_warm = model.basis(duty).is_some_and(|point| point.cold <= 1.0);
            let is_sure = is_warm && model.cores(duty).is_some();
            let is_new_guess = running.is_some_and(|job| job.spec().cpu != spec.cpu);
            start.sizes = match is_sure && !(is_new_guess && spec.cpu > most) {
                true => vec![most, least],
                false => vec![spec.cpu.max(least)],
            };
            start.sizes.dedup();
            if start.sizes[0] != spec.cpu {
                start.evidence = Some(model.evidence(duty));
                start.advice = self.size_advice(spec, model, duty, running);
            }
        }
        Ok(Start { profile: Some(Arc::new(profile)), ..start })
    }
}

fn is_no_tighter(ours: &tailbound_model::Target, theirs: &tailbound_model::Target) -> bool {
    ours.quantile <= theirs.quantile && ours.latency >= theirs.latency
}
