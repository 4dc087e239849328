//! Times how soon a promise holds again after a surge or a fault, on real processes.
//!
//! Each of the `events` gets a cluster of its own in private namespaces (`stage`). An open-loop client
//! follows each service's endpoints and never retries (`service`), so every build is judged alike.

mod events;
mod service;
mod stage;

use std::{env, path::PathBuf, process::ExitCode, thread, time::Duration};

use anyhow::{Context, Result};
use clap::ValueEnum;
use events::Event;
use stage::{Recovery, Stage, Times};
use tailbound_chaos::{HistoryFile, Report};

/// The flags of `bench recovery`. It needs root, iproute2 and nftables.
#[derive(Clone, Debug, clap::Args)]
pub struct Options {
    /// The events, separated by commas; by default all that need no router.
    #[arg(long, value_enum, value_delimiter = ',')]
    events: Vec<Event>,
    /// The build of `tailbound` to time; by default this one.
    #[arg(long)]
    program: Option<PathBuf>,
    /// Another build of `tailbound`, to run alternately with it.
    #[arg(long)]
    beside: Option<PathBuf>,
    /// How often to run each build.
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u8).range(1..))]
    rounds: u8,
    /// How many events run at once. Each takes about half a core.
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u8).range(1..))]
    parallel: u8,
    /// The seconds after which to give up on a recovery.
    #[arg(long, default_value_t = 120, value_parser = clap::value_parser!(u16).range(30..))]
    limit: u16,
    /// The seconds of traffic before each event. The default lets a promise be proven, and its replicas warm.
    #[arg(long, default_value_t = 35, value_parser = clap::value_parser!(u16).range(3..))]
    warm_up: u16,
    /// Make it a fault run: record other clients beside each event, and exit with 1 if a promise is broken.
    #[arg(long)]
    check: bool,
    /// Chooses what those clients do.
    #[arg(long, default_value_t = 1, requires = "check")]
    seed: u64,
    /// Keep the history of each event's last run in this folder.
    #[arg(long, requires = "check")]
    keep: Option<PathBuf>,
}

/// Prints one line for each run, and then a table. Fails if an event could not be staged, or a check fails.
pub fn run(options: &Options) -> Result<ExitCode> {
    let usual = Event::value_variants().iter().copied().filter(|it| *it != Event::UnreachableHost);
    let events = if options.events.is_empty() { usual.collect() } else { options.events.clone() };
    let mut builds = vec![("this", options.program.clone().map_or_else(env::current_exe, Ok)?)];
    if let Some(path) = &options.beside {
        builds.insert(
            0,
            ("other", path.canonicalize().with_context(|| format!("finding {}", path.display()))?),
        );
    }
    let (limit, mut runs, mut code) =
        (Duration::from_secs(options.limit.into()), Vec::new(), ExitCode::SUCCESS);
    for (build, program) in builds.iter().cycle().take(builds.len() * usize::from(options.rounds)) {
        for together in events.chunks(options.parallel.into()) {
            let start = |&event: &Event| {
                let (program, options) = (program.clone(), options.clone());
                (event, thread::spawn(move || trial(event, program, &options)))
            };
            for (event, thread) in Vec::from_iter(together.iter().map(start)) {
                match thread.join().ok().context("a trial panicked")? {
                    Ok((recovery, report)) => {
                        println!("{}", row(event, build, &[recovery], limit));
                        report.iter().for_each(|report| print!("{report}"));
                        if report.is_some_and(|report| !report.passed()) {
                            code = ExitCode::FAILURE;
                        }
                        runs.push((event, build, recovery));
                    }
                    Err(error) => {
                        println!("{event}, {build} build: not staged: {error:#}");
                        code = ExitCode::FAILURE;
                    }
                }
            }
        }
    }
    println!(
        "\n| Event | Build | Seconds until it holds | Seconds until its replicas are right | Failed requests | Late requests |"
    );
    println!("|---|---|--:|--:|--:|--:|");
    for (event, (build, _)) in
        events.iter().flat_map(|event| builds.iter().map(move |it| (event, it)))
    {
        let own = runs.iter().filter(|run| run.0 == *event && run.1 == build).map(|run| run.2);
        println!("{}", row(*event, build, &Vec::from_iter(own), limit));
    }
    Ok(code)
}

/// If the program is interrupted, the cluster's janitor clears up.
fn trial(event: Event, program: PathBuf, options: &Options) -> Result<(Recovery, Option<Report>)> {
    let scratch = tailbound_chaos::isolate()?;
    let [warm_up, limit] =
        [options.warm_up, options.limit].map(|it| Duration::from_secs(it.into()));
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
    runtime.block_on(async {
        let mut stage = Stage::start(scratch, event, program, Times { warm_up, limit }).await?;
        let history = HistoryFile::new(&event.to_string(), options.keep.as_deref())?;
        let outcome = async {
            if options.check {
                stage.record(event, &history.path, options.seed).await?;
            }
            let recovery = event.stage(&mut stage).await?;
            stage.log_decisions(event).await?;
            Ok((recovery, stage.judge(recovery).await?))
        }
        .await;
        let kept = history.keep();
        outcome.and_then(|judged| kept.map(|()| judged))
    })
}

fn row(event: Event, build: &str, runs: &[Recovery], limit: Duration) -> String {
    let seconds = |time: Option<Duration>| {
        time.map_or(format!(">{}", limit.as_secs()), |time| format!("{:.0}", time.as_secs_f64()))
    };
    let each =
        |cell: &dyn Fn(&Recovery) -> String| Vec::from_iter(runs.iter().map(cell)).join(", ");
    let (holds, right) = (each(&|it| seconds(it.holds)), each(&|it| seconds(it.right)));
    let (failed, late) = (each(&|it| it.failed.to_string()), each(&|it| it.late.to_string()));
    format!("| {event} | {build} | {holds} | {right} | {failed} | {late} |")
}
