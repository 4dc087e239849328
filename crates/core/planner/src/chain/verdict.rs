//! Whether the jobs down a chain can take what a promise asks of them.

use tailbound_ledger::{Fanout, Job, Refusal};
use tailbound_model::{JobKey, JobSpec, Promise, counted, duration_text, grouped};

use super::demand::{Demand, Demands, MAX_DEPTH, SLACK};
use crate::{Survey, capacity::Model};

/// The most links that are listed for one promise.
const MAX_LINKS: usize = 64;

/// What a promise asks of one job that it calls, directly or through others. Rates are requests a second.
#[derive(Clone, Debug, PartialEq)]
pub struct Link {
    /// The called job.
    pub to: JobKey,
    /// Whether the promise's own file names it.
    pub is_direct: bool,
    /// The calls that it gets for each request, if they have been counted.
    pub calls: Option<f32>,
    /// Those calls at the promised rate.
    pub rate: Option<f32>,
    /// The sum over all of its callers' promises.
    pub total: Option<f32>,
    /// The rate in its own promise.
    pub promised: Option<u64>,
    /// The rate that its measurements rule out, with as many replicas as it may have.
    pub limit: Option<f32>,
    /// How those compare.
    pub verdict: LinkVerdict,
    /// All of that in a sentence, without its name.
    pub message: String,
}

/// See [`Link`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LinkVerdict {
    /// Its own promise covers the total.
    Fits,
    /// It promises less.
    OverPromise,
    /// Its measurements rule the total out.
    RuledOut,
    /// It has no promise.
    NoPromise,
    /// The calls have not been counted.
    NotKnown,
}

/// A job down the chain, with the calls that it gets for each request at the top, if they are known.
struct Reached<'a> {
    name: JobKey,
    job: Option<&'a Job>,
    is_direct: bool,
    calls: Option<Demand>,
    /// Whether it calls a job that leads to it.
    is_in_a_cycle: bool,
}

fn whole(rate: f32) -> String {
    grouped(rate.round() as u64)
}

impl<'a> Survey<'a> {
    /// The jobs that `spec` calls, and those that they call, nearest first.
    fn reach(&self, spec: &JobSpec) -> Vec<Reached<'a>> {
        let (mut all, own) = (Vec::new(), self.ledger.job_named(spec.name.as_str()));
        let mut level = vec![(vec![spec.name.clone()], own, Some(Demand { all: 1.0, sure: 1.0 }))];
        for depth in 0..MAX_DEPTH {
            for (path, from, share) in std::mem::take(&mut level).into_iter().take(4 * MAX_LINKS) {
                let file = from.filter(|_| depth > 0).map_or(spec, Job::spec);
                for (name, job) in self.callees(file) {
                    let at = |name: &JobKey| all.iter().position(|it: &Reached| it.name == *name);
                    if path.contains(&name) {
                        let last = path.last().and_then(at);
                        last.into_iter().for_each(|it| all[it].is_in_a_cycle = true);
                        continue;
                    }
                    let fanout: Option<Fanout> = from.zip(job).and_then(|(a, b)| a.fanout(b.id));
                    let calls = share.zip(fanout).map(|(share, fanout)| share.through(fanout));
                    match at(&name) {
                        Some(it) => {
                            all[it].calls =
                                all[it].calls.into_iter().chain(calls).reduce(Demand::and);
                        }
                        None if all.len() == MAX_LINKS => continue,
                        None => {
                            let (name, is_direct) = (name.clone(), depth == 0);
                            all.push(Reached { name, job, is_direct, calls, is_in_a_cycle: false });
                        }
                    }
                    // Where another team's job leads is told only once calls are seen to get there.
                    if job.is_some() && (calls.is_some() || name.team() == spec.name.team()) {
                        level.push(([&path[..], &[name]].concat(), job, calls));
                    }
                }
            }
        }
        all
    }

    /// The rate that the measurements of `job` rule out with all the replicas that it may have, and why.
    fn limit_of(&self, job: &'a Job) -> Option<(f32, String)> {
        let (each, cause) = self.model(job)?.ceiling(f32::INFINITY)?;
        let most = job.spec().shape.most();
        let rate = each * self.survivors_with_all_back(job.spec(), most) as f32;
        let (replicas, whole) = (counted(most, "replica"), whole(rate));
        Some((rate, format!("{replicas} can serve at most {whole}, since {cause}")))
    }

    /// What the promise in `spec` asks of each job down its chain, if it were the job's file now.
    pub fn chain(&self, spec: &JobSpec) -> Vec<Link> {
        let Some(promise) = &spec.template.promise else { return Vec::new() };
        let mut demands = Demands::new(self, Some(spec));
        self.reach(spec)
            .into_iter()
            .map(|it| self.link((spec, promise), it, &mut demands))
            .collect()
    }

    fn link(
        &self,
        (spec, promise): (&JobSpec, &Promise),
        Reached { name, job, is_direct, calls, is_in_a_cycle }: Reached<'a>,
        demands: &mut Demands<'_, 'a>,
    ) -> Link {
        let shown = job.filter(|_| calls.is_some() || name.team() == spec.name.team());
        let promised = shown.and_then(|it| Some(it.spec().template.promise.as_ref()?.rate));
        let cycle = if is_in_a_cycle {
            "; it calls back up the chain, and those calls count within the promise that they reach"
        } else {
            ""
        };
        let Some((job, calls)) = job.zip(calls) else {
            let at_one = promised.map(|rate| {
                let [asked, rate] = [promise.rate, rate].map(grouped);
                format!("; at one call for each request it would get {asked} a second, and it promises {rate}")
            });
            let at_one = at_one.unwrap_or_default();
            let message =
                format!("not known, since no calls to it have been counted{at_one}{cycle}");
            let (verdict, [calls, rate, total, limit]) = (LinkVerdict::NotKnown, [None; 4]);
            return Link {
                to: name,
                is_direct,
                calls,
                rate,
                total,
                promised,
                limit,
                verdict,
                message,
            };
        };
        let (rate, total, limit) =
            (calls.all * promise.rate as f32, demands.on(job), self.limit_of(job));
        let sum = total.all.max(rate);
        let (verdict, finding) = match (&limit, promised) {
            (Some((most, cause)), _) if total.sure > SLACK * most => {
                (LinkVerdict::RuledOut, cause.clone())
            }
            (_, None) => {
                (LinkVerdict::NoPromise, "it has no promise, so its limit is not known".into())
            }
            (_, Some(it)) if sum > SLACK * it as f32 => {
                (LinkVerdict::OverPromise, format!("it promises only {}", grouped(it)))
            }
            (_, Some(it)) => (LinkVerdict::Fits, format!("it promises {}", grouped(it))),
        };
        let about = if calls.sure < calls.all { "an estimated " } else { "" };
        let each = match calls.all {
            1.0 => "1 call".into(),
            it if it.fract() == 0.0 || it >= 10.0 => format!("{} calls", whole(it)),
            it => format!("{it:.*} calls", if it < 0.1 { 3 } else { 2 }),
        };
        let others =
            (sum > SLACK * rate).then(|| format!(", and {} with its other callers", whole(sum)));
        let (asked, others) = (whole(rate), others.unwrap_or_default());
        let message = format!(
            "{about}{each} for each request, so {asked} a second{others}; {finding}{cycle}"
        );
        let (calls, rate, total, limit) =
            (Some(calls.all), Some(rate), Some(sum), limit.map(|it| it.0));
        Link { to: name, is_direct, calls, rate, total, promised, limit, verdict, message }
    }

    /// Refuses a file for `job` that a job down its chain rules out. What was accepted can always be
    /// deployed again, so only a higher rate or a tighter target is refused.
    pub(crate) fn check_chain(&self, job: &'a Job, spec: &JobSpec) -> Result<(), Refusal> {
        let Some(promise) = &spec.template.promise else { return Ok(()) };
        let held = job.spec().template.promise.as_ref();
        let refuse = |name: &JobKey, reason: String| {
            let name = self.ledger.mention(name);
            Err(Refusal::Impossible(format!(
                "promise: {promise} is out of reach, because of {name}: {reason}"
            )))
        };
        let is_busier = held.is_none_or(|it| it.rate < promise.rate);
        let links = if is_busier { self.chain(spec) } else { Vec::new() };
        if let Some(link) = links.iter().find(|it| it.verdict == LinkVerdict::RuledOut) {
            let figures =
                [link.limit, link.total, link.rate, link.calls].map(Option::unwrap_or_default);
            let [limit, total, rate, calls] = figures;
            let most = (limit - (total - rate)) / calls;
            let lower = (most >= 1.0).then(|| format!("a rate under {}, or ", whole(most)));
            let (message, lower) = (&link.message, lower.unwrap_or_default());
            return refuse(&link.to, format!("{message}. Try {lower}more replicas of that job."));
        }
        // Requests need not wait for their calls, and the job's own figures show if they do not.
        if held.is_some_and(|it| it.targets == promise.targets)
            || Model::has_met(&job.current, promise)
        {
            return Ok(());
        }
        for it in self.reach(spec).iter().filter(|it| it.calls.is_some_and(|it| it.sure >= 1.0)) {
            if let Some((target, seconds)) =
                it.job.and_then(|it| Model::rules_out(&it.current, promise))
            {
                let [best, advised] =
                    [1e3, 1.25e3].map(|it| duration_text(it * f64::from(seconds)));
                let quantile = target.quantile;
                let reason = format!(
                    "every request calls it, and at best it measures {quantile} at {best}. Try a \
                     target above {advised}, or make that job faster."
                );
                return refuse(&it.name, reason);
            }
        }
        Ok(())
    }

    /// The rate up to which the promises down the job's chain cover it, and why, if that is below its own.
    /// Callers that together ask too much are each cut by the same share.
    pub(crate) fn chain_shortfall(&self, job: &'a Job) -> Option<(f32, String)> {
        job.ties.as_ref().filter(|it| !it.fanout.is_empty())?;
        let rate = job.spec().template.promise.as_ref()?.rate as f32;
        let is_over =
            |it: &Link| matches!(it.verdict, LinkVerdict::OverPromise | LinkVerdict::RuledOut);
        let short = self.chain(job.spec()).into_iter().filter(is_over).filter_map(|it| {
            let most = (it.promised? as f32).min(it.limit.unwrap_or(f32::INFINITY));
            Some((rate * most / it.total?, it))
        });
        let (covered, link) = short.min_by(|a, b| a.0.total_cmp(&b.0))?;
        let (name, most) = (self.ledger.mention(&link.to), whole(covered));
        Some((
            covered,
            format!(
                "it is not proven above {most} requests a second, because of {name}: {}",
                link.message
            ),
        ))
    }
}
