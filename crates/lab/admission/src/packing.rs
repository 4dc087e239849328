//! Does admission mean something? Fills a host with quiet services, then drives them all.

use std::{str::FromStr, time::Duration};

use anyhow::Result;
use serde::Serialize;
use serde_json::json;
use tailbound_client::Client;
use tailbound_model::PromiseState;
use tokio::time::{interval, sleep, timeout};

use crate::{
    judge::{Seen, judge, judge_bare, judged_seconds},
    rig::{one_host, until},
    service::{Running, Service},
};

/// The share of its promised rate that a trickle has.
const TRICKLE: f64 = 0.05;
/// The traffic of a new service does not start the moment that it is ready.
const QUIET_START: Duration = Duration::from_secs(3);
/// How long a service has its promised rate, if it is not shown as `holding` sooner.
const PROVING: Duration = Duration::from_secs(70);
/// The programs of `--mixed`: microseconds of CPU per request, whether it syncs, and the promised rate.
const MIX: [(u32, bool, u32); 4] =
    [(500, false, 800), (100, true, 1500), (1000, false, 300), (100, false, 3000)];

/// What `--declare varied` declares, as multiples of the use.
const VARIED: [f64; 5] = [0.25, 4.0, 0.5, 1.0, 2.0];

/// The flags of `lab packing`.
#[derive(Debug, clap::Args)]
pub struct Options {
    #[command(flatten)]
    service: Service,
    /// Submit four kinds of service in turn, no two of them twins. Where `--declare` is a multiple,
    /// every second one is divided by it instead.
    #[arg(long, conflicts_with_all = ["fsync", "work_us", "command", "rate"])]
    mixed: bool,
    /// Make every service a different program to the scheduler, so that none learns from another.
    #[arg(long)]
    distinct: bool,
    /// The host's CPUs.
    #[arg(long, default_value_t = 4)]
    cpus: u32,
    /// The `cpu` that each service declares: cores, or with `x` a multiple of what it uses alone at
    /// its promised rate, or `varied` for a quarter to four times that in turn. Each of several, comma-separated, gets its own run.
    #[arg(long, required = true, value_delimiter = ',')]
    declare: Vec<Declared>,
    /// The traffic before the services are driven. Each of several gets its own runs.
    #[arg(long, value_enum, value_delimiter = ',', default_value = "none")]
    traffic: Vec<Traffic>,
    /// Seconds for which the first service has that traffic, before the second is submitted. With
    /// `--mixed`, the wait after a refusal before one more try.
    #[arg(long, default_value_t = 50)]
    lead: u64,
    /// The best packing, if an earlier sweep has found it.
    #[arg(long)]
    best: Option<usize>,
}

/// A service's `cpu`.
#[derive(Clone, Copy, Debug, Serialize)]
#[serde(rename_all = "snake_case")]
enum Declared {
    Cores(f64),
    TimesUse(f64),
    Varied,
}

impl FromStr for Declared {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        if text == "varied" {
            return Ok(Self::Varied);
        }
        let number = text.strip_suffix('x').unwrap_or(text).parse().ok().filter(|it| *it > 0.0);
        let kind = if text.ends_with('x') { Self::TimesUse } else { Self::Cores };
        number.map(kind).ok_or("must be cores, such as 0.5, a multiple, such as 1x, or varied")
    }
}

/// What there is to measure while the services are submitted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, clap::ValueEnum)]
#[serde(rename_all = "snake_case")]
enum Traffic {
    /// Nothing.
    None,
    /// Each service gets a twentieth of its promised rate.
    Trickle,
    /// The first service gets its promised rate for a while, and the others nothing.
    Pilot,
    /// Every third service gets its promised rate until it is shown as `holding`, and the others nothing.
    /// The trial asks only that those keep their room, and hold.
    Some,
}

/// What came of one way of submitting.
#[derive(Debug, Serialize)]
struct Run {
    declared: Declared,
    traffic: Traffic,
    admitted: usize,
    /// How many of those held.
    held: usize,
    worst: Seen,
    /// Oldest first.
    services: Vec<Fate>,
}

/// What came of one service.
#[derive(Debug, Serialize)]
struct Fate {
    /// Whether it was shown as `holding` before all were driven.
    was_holding: bool,
    /// Its reservation before it was driven, the least meanwhile, and after.
    reserved: [f64; 3],
    #[serde(flatten)]
    seen: Seen,
    /// The initial of its promise state at the end of each of those seconds.
    shown: String,
}

pub async fn run(options: &Options) -> Result<bool> {
    let mut uses = Vec::new();
    if options.declare.iter().any(|declared| !matches!(declared, Declared::Cores(_))) {
        for number in 0..if options.mixed { MIX.len() } else { 1 } {
            uses.push(options.service(number).meter(options.cpus).await?);
        }
        println!("{}", json!({"cores_used_alone": uses}));
    }
    let mut runs = Vec::new();
    for &traffic in &options.traffic {
        for &declared in &options.declare {
            let run = options.admit_and_drive(declared, &uses, traffic).await?;
            eprintln!("{}", json!(run));
            runs.push(run);
        }
    }
    let held = runs.iter().filter(|run| run.worst.held).map(|run| run.admitted).max();
    let best = match options.best {
        None if options.traffic != [Traffic::Some] => {
            Some(options.best_packing(held.unwrap_or(0)).await?)
        }
        known => known,
    };
    let met = |run: &Run| match run.traffic {
        Traffic::Some => {
            let mut holders = run.services.iter().filter(|it| it.was_holding).peekable();
            holders.peek().is_some()
                && holders.all(|it| it.seen.held && it.reserved[1] >= 0.8 * it.reserved[0])
        }
        _ => run.worst.held && Some(5 * run.admitted) >= best.map(|best| 4 * best),
    };
    runs.iter().for_each(|run| println!("{}", json!({"run": run, "best": best, "met": met(run)})));
    Ok(runs.iter().all(met))
}

impl Options {
    /// The service that is submitted after `number` others.
    fn service(&self, number: usize) -> Service {
        let service = self.service.clone();
        let (work_us, fsync, rate) = MIX[number % MIX.len()];
        if self.mixed {
            Service { work_us, fsync, rate, variant: number, ..service }
        } else {
            Service { variant: if self.distinct { number } else { 0 }, ..service }
        }
    }

    async fn admit_and_drive(
        &self,
        declared: Declared,
        uses: &[f64],
        traffic: Traffic,
    ) -> Result<Run> {
        let cpu = |number: usize| match declared {
            Declared::Cores(cores) => cores,
            Declared::Varied => uses[number % uses.len()] * VARIED[number % VARIED.len()],
            Declared::TimesUse(times) if self.mixed && number % 2 == 1 => {
                uses[number % uses.len()] / times
            }
            Declared::TimesUse(times) => uses[number % uses.len()] * times,
        };
        let cluster = one_host(self.cpus).await?;
        let client = cluster.client();
        let (all, holders) = self.fill(client, cpu, traffic).await?;
        let before = reservations(client, all.len()).await?;
        let (seen, shown) = tokio::join!(judge(&all), watch(client, &all));
        let after = reservations(client, all.len()).await?;
        cluster.stop()?;
        let (worst, held) = (Seen::worst(&seen), seen.iter().filter(|seen| seen.held).count());
        let services =
            seen.into_iter().zip(shown?).enumerate().map(|(at, (seen, (shown, least)))| {
                let reserved = [before[at], least, after[at]];
                Fate { was_holding: holders.contains(&at), reserved, seen, shown }
            });
        Ok(Run {
            declared,
            traffic,
            admitted: all.len(),
            held,
            worst,
            services: services.collect(),
        })
    }

    /// Submits services until one is refused, and returns the others, with the numbers of those that
    /// were shown as `holding`.
    async fn fill(
        &self,
        client: &Client,
        cpu: impl Fn(usize) -> f64,
        traffic: Traffic,
    ) -> Result<(Vec<Running>, Vec<usize>)> {
        let (mut all, mut holders, mut trickles, lead) =
            (Vec::new(), Vec::new(), Vec::new(), Duration::from_secs(self.lead));
        loop {
            let (number, service) = (all.len(), self.service(all.len()));
            let mut started = service.start(client, &name(number), cpu(number)).await?;
            if started.is_none() && self.mixed && traffic == Traffic::Trickle {
                sleep(lead).await;
                started = service.start(client, &name(number), cpu(number)).await?;
            }
            let Some(running) = started else { return Ok((all, holders)) };
            match traffic {
                Traffic::Trickle => {
                    sleep(QUIET_START).await;
                    trickles.push(running.drive(TRICKLE));
                    if number == 0 && !self.mixed {
                        sleep(lead).await;
                    }
                }
                Traffic::Pilot if number == 0 => {
                    let _traffic = running.drive(1.0);
                    sleep(lead).await;
                }
                Traffic::Some if number % 3 == 2 => {
                    let (_traffic, name) = (running.drive(1.0), name(number));
                    let holding = until(&name, async || {
                        let state = client.job(&name).await.ok()?.summary.promise_state;
                        (state == Some(PromiseState::Holding)).then_some(number)
                    });
                    holders.extend(timeout(PROVING, holding).await.ok().transpose()?);
                }
                Traffic::None | Traffic::Pilot | Traffic::Some => {}
            }
            all.push(running);
        }
    }

    /// The most services that hold with no scheduler at all, given that `known` do.
    async fn best_packing(&self, known: usize) -> Result<usize> {
        let mut best = known;
        loop {
            let services: Vec<_> = (0..=best).map(|number| self.service(number)).collect();
            let seen = judge_bare(self.cpus, &services).await?;
            println!("{}", json!({"bare": best + 1, "seen": seen}));
            if !seen.held {
                return Ok(best);
            }
            best += 1;
        }
    }
}

fn name(number: usize) -> String {
    format!("service-{number}")
}

async fn reservations(client: &Client, count: usize) -> Result<Vec<f64>> {
    let mut cores = Vec::new();
    for number in 0..count {
        cores.push(client.job(&name(number)).await?.tasks.first().map_or(0.0, |task| task.cpu));
    }
    Ok(cores)
}

/// The initials of each service's promise state, second by second while they are driven, and the
/// least that it had reserved.
async fn watch(client: &Client, all: &[Running]) -> Result<Vec<(String, f64)>> {
    let (mut shown, mut seconds) =
        (vec![(String::new(), f64::INFINITY); all.len()], interval(Duration::from_secs(1)));
    seconds.tick().await;
    for _ in 0..judged_seconds(all) {
        seconds.tick().await;
        for (number, (shown, least)) in shown.iter_mut().enumerate() {
            let job = client.job(&name(number)).await?;
            let state = job.summary.promise_state.unwrap_or(PromiseState::Unmeasured);
            *least = least.min(job.tasks.first().map_or(0.0, |task| task.cpu));
            shown.extend(state.to_string().chars().next());
        }
    }
    Ok(shown)
}
