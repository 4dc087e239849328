//! `dev`: a local cluster in the foreground.

use std::{path::PathBuf, time::Duration};

use tailbound_devcluster::{Cluster, Config, Manifest, StopSignals, registry};

use crate::{
    failure::{Failure, Outcome},
    terminal::{BOLD, DIM, Text, WARN, note, say, words::counted},
};

const REAP_INTERVAL: Duration = Duration::from_millis(100);

#[derive(clap::Args)]
pub struct Options {
    /// Where the cluster keeps its state and logs. Giving it again starts the same cluster
    #[arg(long)]
    dir: PathBuf,
    /// Replicas of the scheduler
    #[arg(long, value_name = "N", default_value_t = 3)]
    servers: usize,
    /// Relays that hosts connect to
    #[arg(long, value_name = "N", default_value_t = 2)]
    relays: usize,
    /// A second level of relays, between those and the servers
    #[arg(long, value_name = "N", default_value_t = 0)]
    top_relays: usize,
    /// Hosts that run real tasks, named host-1 and so on
    #[arg(long, value_name = "N", default_value_t = 3)]
    hosts: usize,
    /// Gateways, which serve the routes that jobs expose
    #[arg(long, value_name = "N", default_value_t = 1)]
    gateways: usize,
    /// The CPUs of the next host, such as 0-3 [default: an even share, of at least 4]
    #[arg(long, value_name = "LIST")]
    host_cpus: Vec<String>,
    /// Simulated hosts of 32 cores and 128 GiB, which start no processes
    #[arg(long, value_name = "N", default_value_t = 0)]
    hollow: usize,
    /// One more flag for every agent, such as --agent-arg=--label=zone=a
    #[arg(long, value_name = "FLAG", allow_hyphen_values = true)]
    agent_arg: Vec<String>,
}

pub async fn run(options: Options) -> Outcome {
    let Options { dir, servers, relays, top_relays, hosts, gateways, host_cpus, hollow, agent_arg } =
        options;
    let dir =
        std::path::absolute(dir).map_err(|cause| Failure::bad_input(format!("--dir: {cause}")))?;
    let config = Config {
        dir: Some(dir.clone()),
        servers,
        relays,
        top_relays,
        hosts,
        gateways,
        host_cpus,
        hollow,
        agent_args: agent_arg,
        ..Config::new(std::env::current_exe()?)
    };
    config.check().map_err(|cause| Failure::bad_input(format!("{cause:#}")))?;

    let mut signals = StopSignals::listen()?;
    // Before cluster.json appears, so that whoever waits for that can run a command at once.
    let registration = registry::register(&dir);
    let mut cluster = tokio::select! {
        started = Cluster::start(config.clone()) => started?,
        () = signals.received() => return Ok(()),
    };
    greet(&cluster, &config);
    if let Err(cause) = &registration {
        note(Text::styled(WARN, format!("Commands need those variables here: {cause:#}")));
    }
    while tokio::time::timeout(REAP_INTERVAL, signals.received()).await.is_err() {
        for (node, status) in cluster.reap() {
            let text = format!("{} ended ({status}); see {}", node.name, node.log.display());
            note(Text::styled(WARN, text));
        }
    }
    cluster.stop()?;
    note("Stopped the cluster, and removed its tasks.");
    Ok(())
}

fn greet(cluster: &Cluster, config: &Config) {
    let parts = [
        (config.servers, "server"),
        (config.relays + config.top_relays, "relay"),
        (config.hosts, "host"),
        (config.hollow, "hollow host"),
    ];
    let parts = parts.into_iter().filter(|(count, _)| *count > 0);
    let parts: Vec<String> = parts.map(|(count, noun)| counted(count, noun)).collect();
    let fact =
        |label: &str, text: &str| say(Text::styled(DIM, format!("  {label:<11}")).then(text));
    let addresses = &cluster.target().addresses;
    say(Text::styled(BOLD, format!("Ready: {}", parts.join(", "))));
    fact("API", &addresses.join(","));
    fact("Dashboard", &addresses[0]);
    for (http, https) in cluster.nodes().iter().filter_map(|it| it.http.zip(it.https)) {
        fact("Gateway", &format!("http://{http}, https://{https}"));
    }
    fact("Token", &format!("in {}", Manifest::path(cluster.dir()).display()));
    fact("Logs", &format!("{}/*.log", cluster.dir().display()));
    say("Your client commands find this cluster by themselves; try `tailbound hosts`.");
    say("From elsewhere, set TAILBOUND_ADDR and TAILBOUND_TOKEN. Ctrl-C stops the cluster.");
}
