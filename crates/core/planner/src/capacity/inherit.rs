//! What a new version starts from: the profile of its program, and the size or refusal that follows.

use std::sync::Arc;

use tailbound_ledger::{Cause, Job, Refusal, Release};
use tailbound_model::{
    JobSpec, Millicores, Origin, Point, Profile, Promise, Quantile, Shape, Target, Template,
};

use super::{Losses, Model, Range, even_rate, reservation};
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
    pub(crate) advice: Option<String>,
}

impl Start {
    fn declared(spec: &JobSpec) -> Self {
        let (replicas, sizes) = (spec.shape.count(), vec![spec.cpu]);
        Self { profile: None, replicas, sizes, evidence: None, advice: None }
    }
}

pub(crate) fn is_same_program(ours: &Template, theirs: &Template) -> bool {
    (&theirs.command, &theirs.image) == (&ours.command, &ours.image)
        && (&theirs.env, &theirs.secrets) == (&ours.env, &ours.secrets)
        && (&theirs.files, &theirs.fetch) == (&ours.files, &ours.fetch)
}

/// The measured jobs of the same team that run the same program, oldest first.
pub(crate) fn twins<'a>(survey: &Survey<'a>, spec: &JobSpec) -> impl Iterator<Item = &'a Job> {
    let (ours, is_own) = (&spec.template, |twin: &&Job| twin.name().team() == spec.name.team());
    let same_command = survey.ledger.profiled(&ours.command).filter(is_own).take(MAX_TWINS);
    same_command.filter(|twin| is_same_program(ours, &twin.spec().template))
}

/// The least that `quantile` of its requests took at `point`, going by its median and 90th percentile.
pub(super) fn at_least(point: &Point, quantile: Quantile) -> f32 {
    let known = [(Quantile(900_000), point.p90), (Quantile::P50, point.p50)];
    known.into_iter().find(|(known, _)| *known <= quantile).map_or(0.0, |(_, seconds)| seconds)
}

/// The tail at `point`, which was measured against `held`, as a share of the nearest of `asked`.
fn tail_against(point: &Point, held: &[Target], asked: &[Target]) -> Range {
    let each = asked.iter().map(|asked| {
        let share = |it: &Target| point.tail * it.latency.div_duration_f32(asked.latency);
        let above = held.iter().find(|it| it.quantile >= asked.quantile);
        // It is not known which of several targets the tail was nearest to.
        let below =
            held.iter().map(|it| if it.quantile <= asked.quantile { share(it) } else { 0.0 });
        let low = at_least(point, asked.quantile) / asked.latency.as_secs_f32();
        let low = below.fold(f32::INFINITY, f32::min).max(low);
        let p90 = (asked.quantile <= Quantile(900_000)).then(|| {
            let above = if asked.quantile <= Quantile::P50 { point.p50 } else { point.p90 };
            above / asked.latency.as_secs_f32()
        });
        (low, above.map_or(f32::INFINITY, share).min(p90.unwrap_or(f32::INFINITY)))
    });
    each.fold(Range { low: 0.0, high: 0.0 }, |all, (low, high)| Range {
        low: all.low.max(low),
        high: all.high.max(high).max(low),
    })
}

/// Whether whatever meets `ours` meets `theirs` too.
fn implies(ours: &[Target], theirs: &[Target]) -> bool {
    let is_met = |theirs: &Target| {
        ours.iter().any(|ours| ours.quantile >= theirs.quantile && ours.latency <= theirs.latency)
    };
    theirs.iter().all(is_met)
}

/// The profile of `release`, judged against the targets of `asked`.
fn retargeted(release: &Release, asked: &Promise) -> Option<Profile> {
    let mut profile = Profile::clone(release.profile.as_ref()?);
    let (held, asked) = (&release.spec.template.promise.as_ref()?.targets, &asked.targets);
    for point in
        profile.points.iter_mut().filter(|point| held != asked && point.origin.tells_tail())
    {
        let Range { low, high } = tail_against(point, held, asked);
        let refutes = low > HOPELESS_TAIL || !point.held && implies(asked, held);
        point.held &= high <= 1.0;
        point.tail = if point.held { high } else { low.max(1.0) };
        point.origin = if point.held || refutes { point.origin } else { Origin::CpuOnly };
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

impl Model<'_> {
    /// Whether the program of `release` has been measured within the targets of `asked`.
    pub(crate) fn has_met(release: &Release, asked: &Promise) -> bool {
        let points = retargeted(release, asked).into_iter().flat_map(|it| it.points);
        points.into_iter().any(|it| it.held && it.origin.tells_tail())
    }

    /// A target of `asked` that the program of `release` has far missed at every rate, and the least
    /// seconds that it took.
    pub(crate) fn rules_out(release: &Release, asked: &Promise) -> Option<(Target, f32)> {
        let held = &release.spec.template.promise.as_ref()?.targets;
        let points = release.profile.as_ref()?.points.iter().filter(|it| it.origin.tells_tail());
        asked.targets.iter().find_map(|target| {
            let shares = points.clone().map(|it| tail_against(it, held, &[*target]).low);
            let least = shares.reduce(f32::min).filter(|it| *it > HOPELESS_TAIL)?;
            Some((*target, least * target.latency.as_secs_f32()))
        })
    }
}

fn as_guess(profile: Profile) -> Profile {
    let costed = profile.points.into_iter().filter(|point| point.cores > 0.0);
    let points = costed.map(|point| Point { origin: Origin::Guess, ..point }).collect();
    Profile { points, workers: None, ..profile }
}

impl<'a> Survey<'a> {
    /// How a version with `spec` begins after `before`, or why its promise is out of reach. It
    /// `keeps` the replicas that were added, or goes by its file.
    pub(crate) fn start(
        &self,
        before: Option<&'a Job>,
        spec: &JobSpec,
        cause: Cause,
        keeps: bool,
    ) -> Result<Start, Refusal> {
        let declared = Start::declared(spec);
        let Some(promise) = &spec.template.promise else { return Ok(declared) };
        // Stopping a job changes nothing about its program, but a new test knows better.
        let before = before.filter(|job| !job.stopped || spec.load_test.is_none());
        let running = before.filter(|job| !job.stopped);
        let good = before.and_then(|job| match cause {
            Cause::Rollback => job.good_version_of(spec),
            Cause::Submit | Cause::Scale | Cause::Restart => job.stable(),
        });
        let releases = || before.map(|job| &job.current).into_iter().chain(good);
        let is_ours = |release: &&Release| is_same_program(&spec.template, &release.spec.template);
        let own = releases().filter(is_ours).find_map(|release| retargeted(release, promise));
        let same_guess = running.filter(|job| job.spec().cpu == spec.cpu);
        let earlier = || Some(as_guess(retargeted(&same_guess?.current, promise)?));

        let kept = running.filter(|_| keeps && cause != Cause::Scale);
        let least = kept.map_or(0, |job| self.replicas_kept(job, spec, own.as_ref()));
        let declared = Start { replicas: declared.replicas.max(least), ..declared };

        let twin = own.is_none().then(|| self.lesson(spec)).flatten();
        let mut start = match (own, twin) {
            // Going back is never refused, and what the version left behind has shown is not held against it.
            _ if cause == Cause::Rollback => {
                Start { profile: good.and_then(|good| good.profile.clone()), ..declared }
            }
            (Some(mut profile), _) => {
                if cause == Cause::Restart || running.is_none() {
                    // Its files may have changed, so what it could not do is tried again.
                    profile.points.retain(|point| point.held || !point.origin.tells_tail());
                }
                self.start_from((spec, least), profile, before)?
            }
            (None, Some(twin)) => self.start_like((spec, least), twin)?,
            (None, None) => match earlier() {
                Some(guess) => self.start_from((spec, least), guess, running)?,
                None => declared,
            },
        };
        if cause == Cause::Scale && start.replicas > spec.shape.count() {
            let (needed, asked) = (start.replicas, spec.shape.count());
            return Err(Refusal::Impossible(format!(
                "promise: it has been measured to take {needed} replicas; to run {asked}, promise a lower rate"
            )));
        }
        // What was settled for the same figures stands, so that a deploy resizes nothing.
        let rate = |spec: &JobSpec| spec.template.promise.as_ref().map(|promise| promise.rate);
        let figures = (spec.cpu, &spec.shape, rate(spec));
        let is_overruled = |it: &Release| cause == Cause::Scale && it.replicas > spec.shape.count();
        let mut alike =
            releases().filter(|it| (running.is_some() || is_ours(it)) && !is_overruled(it));
        if let Some(same) =
            alike.find(|it| (it.spec.cpu, &it.spec.shape, rate(&it.spec)) == figures)
        {
            // A size that errs high must not block the next version, which may make do with less.
            start.sizes.retain(|size| *size < same.cpu && cause != Cause::Rollback);
            start.sizes.insert(0, same.cpu);
            (start.replicas, start.evidence) = (same.replicas.max(start.replicas), None);
        } else if start.profile.is_none() && spec.load_test.is_some() {
            // Its test will tell what it needs, so a guess that does not fit is no reason to refuse.
            start.sizes.extend([2, 4, 8].map(|part| Millicores((spec.cpu.0 / part).max(1))));
        }
        Ok(start)
    }

    /// Refuses a scale to the count in `spec` if the job would have to grow again at once.
    pub(crate) fn check_count(&self, job: &'a Job, spec: &JobSpec) -> Result<(), Refusal> {
        let (Shape::Service { replicas, max_replicas }, Some(promise), Some(model)) =
            (&spec.shape, &spec.template.promise, self.model(job))
        else {
            return Ok(());
        };
        let survivors = self.survivors(spec, *replicas);
        let is_too_few = even_rate(promise, survivors) >= model.rate(f32::INFINITY).high;
        if is_too_few && *replicas < job.current.replicas.min(*max_replicas) {
            let reason = self.out_of_reach([spec, job.spec()], model, survivors, f32::INFINITY);
            return Err(Refusal::Impossible(format!("promise: {reason}")));
        }
        Ok(())
    }

    /// How many of the replicas that were added to `job` a version with `spec` keeps: enough that none
    /// gets more traffic. An owner who lowers the count gets it, unless its `profile` rules that out.
    fn replicas_kept(&self, job: &Job, spec: &JobSpec, profile: Option<&Profile>) -> u32 {
        let (now, promises) =
            (job.current.replicas, [job.spec(), spec].map(|it| &it.template.promise));
        let (Shape::Service { replicas, max_replicas }, [Some(held), Some(asked)]) =
            (&spec.shape, promises)
        else {
            return 0;
        };
        if now <= job.spec().shape.count() {
            return 0;
        }
        let is_enough = |profile| {
            let duty = even_rate(asked, self.survivors(spec, *replicas));
            duty < Model::new(profile, asked).rate(f32::INFINITY).high
        };
        if *replicas < job.spec().shape.count() && profile.is_some_and(is_enough) {
            return 0;
        }
        let each = even_rate(held, self.survivors(job.spec(), now));
        let fewer =
            self.replicas_for(spec, asked.rate as f32, each).filter(|_| asked.rate < held.rate);
        fewer.unwrap_or(now).min(now).min(*max_replicas)
    }

    /// The job from which `spec` can learn what its requests cost.
    pub(crate) fn lesson(&self, spec: &JobSpec) -> Option<&'a Job> {
        let is_warm = |point: &Point| point.cores > 0.0 && point.cold <= 1.0;
        twins(self, spec)
            .filter(|twin| twin.name() != &spec.name)
            .find(|twin| self.model(twin).is_some_and(|model| model.points().iter().any(is_warm)))
    }

    /// Goes by another job of the same program. Its requests may differ, so it proves nothing.
    pub(crate) fn start_like(
        &self,
        (spec, least): (&JobSpec, u32),
        twin: &Job,
    ) -> Result<Start, Refusal> {
        let promise = spec.template.promise.as_ref();
        let mut profile = promise.and_then(|it| retargeted(&twin.current, it)).unwrap_or_default();
        profile.points.retain(|point| point.held || point.origin != Origin::Traffic);
        let mut start = self.start_from((spec, least), profile, None)?;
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

    /// Starts `spec` with no fewer replicas than `least`.
    fn start_from(
        &self,
        (spec, least): (&JobSpec, u32),
        profile: Profile,
        before: Option<&'a Job>,
    ) -> Result<Start, Refusal> {
        let (Some(promise), Shape::Service { mut replicas, max_replicas }) =
            (&spec.template.promise, spec.shape.clone())
        else {
            return Ok(Start::declared(spec));
        };
        let (model, running) = (Model::new(&profile, promise), before.filter(|job| !job.stopped));
        let survivors = |replicas| match running {
            Some(job) if job.current.replicas == replicas => {
                Losses::survivors_for_a_deploy(self.ledger, job)
            }
            _ => self.survivors(spec, replicas),
        };
        let each = model.rate(f32::INFINITY);
        let duty = even_rate(promise, survivors(replicas));
        // A promise that was accepted can always be deployed again, or it could not be mended.
        let held = before.and_then(|job| Some((job.spec().template.promise.as_ref()?, job.spec())));
        let is_tighter = held.is_none_or(|(held, _)| !implies(&held.targets, &promise.targets));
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
                let specs = [spec, before.map_or(spec, Job::spec)];
                let reason = self.out_of_reach(specs, model, survivors(replicas), f32::INFINITY);
                Refusal::Impossible(format!("promise: {reason}"))
            })?;
        }
        let replicas = replicas.max(least);
        let mut start = Start { replicas, ..Start::declared(spec) };
        let duty = even_rate(promise, survivors(replicas));
        let host = running.and_then(|job| job.live.values().next()).map(|id| self.ledger.host(*id));
        let worth = host.map_or(1.0, Self::worth);
        if let Some(cores) = model.cores_however_far(duty) {
            let [least, most] = [cores.low, cores.high].map(|it| reservation(spec, it / worth));
            let is_warm = model.basis(duty).is_some_and(|point| point.cold <= 1.0);
            let is_sure = is_warm && model.cores(duty).is_some();
            let is_new_guess = before.is_some_and(|job| job.spec().cpu != spec.cpu);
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
