//! `watch` and `unthrottle`.

mod view;

use std::{ffi::OsString, net::SocketAddr, path::PathBuf, time::Duration};

use clap::ArgGroup;
use tailbound_model::Promise;
use tailbound_transport::daemon;
use tailbound_watch::{
    Choice, Config, Mistake, Report, Undo, Verdict, Watch, ignores_hangups, render_metrics,
};
use tokio::signal::unix::{SignalKind, signal};

use crate::{
    failure::{Exit, Failure, Outcome},
    terminal::{self, Live, note, say, say_json_line, words::counted},
};

/// A search may read every process on the machine.
const SEARCH_EVERY: Duration = Duration::from_secs(2);

const AFTER_HELP: &str = "\
Example:
  sudo tailbound watch --port 8080 --promise \"p99 under 25 ms at 500 rps\"

It changes nothing on the machine unless it is given --enforce or a command. It exits with 0 if the
promise was kept, 4 if it was missed, 3 if that is unknown, 2 on bad input, and 1 if it could not
watch or the command failed.";

#[derive(clap::Args)]
#[command(after_help = AFTER_HELP)]
#[command(group(ArgGroup::new("service").required(true).multiple(true).args(["port", "pid", "cgroup"])))]
#[command(group(ArgGroup::new("work").multiple(true).args(["batch", "command"])))]
pub struct Options {
    /// The TCP port that the service listens on, here or in a container. Repeat it for more
    #[arg(long, value_delimiter = ',', value_parser = clap::value_parser!(u16).range(1..))]
    port: Vec<u16>,
    /// The service's process, such as a container's first
    #[arg(long, conflicts_with = "cgroup")]
    pid: Option<u32>,
    /// The service's cgroup, such as /system.slice/nginx.service
    #[arg(long)]
    cgroup: Option<PathBuf>,
    /// What to judge it by, such as "p99 under 25 ms at 500 rps"
    #[arg(long, env = "TAILBOUND_PROMISE", value_parser = tailbound_jobfile::parse_promise)]
    promise: Promise,
    /// Requests that do not count, such as /healthz or "GET /events*". Repeat it for more
    #[arg(long, value_name = "ROUTE")]
    exclude: Vec<String>,
    /// A cgroup of batch work, of which it says when it would be throttled. Repeat it for more
    #[arg(long, value_name = "CGROUP")]
    batch: Vec<PathBuf>,
    /// Really throttle that batch work
    #[arg(long, requires = "work")]
    enforce: bool,
    /// Wait for the service to listen, if it does not yet
    #[arg(long)]
    wait: bool,
    /// End after this long, with any --wait [default: at Ctrl-C]
    #[arg(long = "for", visible_alias = "duration", value_name = "TIME", value_parser = tailbound_jobfile::parse_duration)]
    length: Option<Duration>,
    /// Print one line of JSON each second, and one at the end
    #[arg(long)]
    json: bool,
    /// Print only events and the summary
    #[arg(long, conflicts_with = "json")]
    quiet: bool,
    /// Serve Prometheus metrics at http://ADDRESS/metrics
    #[arg(long = "metrics-listen", alias = "metrics", value_name = "ADDRESS")]
    metrics: Option<SocketAddr>,
    #[command(flatten)]
    state: State,
    /// A command to run as batch work beside the service. The watch ends when it does
    #[arg(last = true, value_name = "COMMAND")]
    command: Vec<OsString>,
}

#[derive(clap::Args)]
struct State {
    /// Where the limits that are to be put back are recorded
    #[arg(long, value_name = "DIR", default_value = "/run/tailbound-watch")]
    state_dir: PathBuf,
}

#[derive(clap::Args)]
pub struct Unthrottle {
    #[command(flatten)]
    state: State,
    #[arg(long, hide = true)]
    as_warden: bool,
}

impl Unthrottle {
    pub fn run(self) -> Outcome {
        if self.as_warden {
            return Ok(tailbound_watch::stand_guard()?);
        }
        match Undo::sweep(&self.state.state_dir).map_err(anyhow::Error::from)? {
            0 => say("No killed watch has left any limit"),
            count => say(format!("Put back the limits of {}", counted(count, "killed command"))),
        }
        Ok(())
    }
}

fn failure(error: anyhow::Error) -> Failure {
    if error.is::<Mistake>() { Failure::bad_input(error.to_string()) } else { error.into() }
}

fn unknown(reason: &str) -> Failure {
    Failure::new(Exit::Unknown, "unknown", reason)
}

/// Any other error than the service's absence is left for the start to report.
async fn until_found(service: &Choice) {
    let mut told = String::new();
    while let Some(Mistake(reason)) = service.absence() {
        if std::mem::replace(&mut told, reason) != told {
            note(format!("Waiting: {told}"));
        }
        tokio::time::sleep(SEARCH_EVERY).await;
    }
}

/// A hang-up ends it too, unless that is ignored, as under `nohup`.
fn stop_signal() -> std::io::Result<impl Future<Output = ()>> {
    let stop = daemon::stop_signal()?;
    let hangups = (!ignores_hangups()).then(|| signal(SignalKind::hangup())).transpose()?;
    Ok(async move {
        tokio::select! {
            () = stop => {}
            Some(()) = async { hangups?.recv().await } => {}
        }
    })
}

pub async fn run(options: Options) -> Outcome {
    daemon::raise_file_limit()?;
    let mut stop = std::pin::pin!(stop_signal()?);
    let (latest, shown) = tokio::sync::watch::channel(None::<Report>);
    if let Some(address) = options.metrics {
        let render = move || shown.borrow().as_ref().map(render_metrics).unwrap_or_default();
        daemon::serve_metrics(address, render).await?;
    }
    let Options { json, quiet, .. } = options;
    let mut length = options.length.unwrap_or(Duration::MAX);
    let mut live = Live::open().filter(|_| !json && !quiet && options.command.is_empty());
    let service = Choice { ports: options.port, pid: options.pid, cgroup: options.cgroup };
    if options.enforce {
        // What an earlier watch has left cannot wait for the service.
        let _told_at_the_start = Undo::sweep(&options.state.state_dir);
    }
    if options.wait {
        let began = tokio::time::Instant::now();
        let is_found = tokio::select! {
            () = &mut stop => false,
            found = tokio::time::timeout(length, until_found(&service)) => found.is_ok(),
        };
        if !is_found {
            return Err(unknown("the service never listened"));
        }
        length = length.saturating_sub(began.elapsed());
    }
    let mut watch = Watch::start(Config {
        service,
        promise: options.promise.clone(),
        exclude: options.exclude,
        batch: options.batch,
        enforce: options.enforce,
        command: options.command,
        state_dir: options.state.state_dir,
    })
    .map_err(failure)?;
    note(format!("Watching {} for {}", watch.subject, options.promise));

    let mut end = std::pin::pin!(async {
        tokio::select! {
            () = stop => {}
            () = tokio::time::sleep(length) => {}
        }
    });
    let mut screen = view::Screen::default();
    while !terminal::is_closed() && watch.command_status().is_none() {
        let report = tokio::select! {
            () = &mut end => None,
            report = watch.reports.recv() => report,
        };
        let Some(report) = report else { break };
        match &mut live {
            Some(live) => live.draw(screen.draw(&report)),
            None if json => say_json_line(&report),
            None => screen.log(&report, quiet).into_iter().for_each(say),
        }
        latest.send_replace(Some(report));
    }
    let status = watch.command_status();
    let last = watch.finish().map_err(failure)?;
    live.iter_mut().for_each(|live| live.draw(Vec::new()));
    match json {
        true => say_json_line(&last),
        false => view::summary(&last, &options.promise).into_iter().for_each(say),
    }
    match (last.total.verdict, status.filter(|status| !status.success())) {
        (Verdict::Missed, _) => Err(Failure::new(Exit::Failed, "missed", "the promise was missed")),
        (_, Some(status)) => Err(anyhow::anyhow!("the command failed ({status})").into()),
        (Verdict::Unknown, _) => Err(unknown(view::why_unknown(&last.total))),
        (Verdict::Kept, None) => Ok(()),
    }
}
