//! `doctor`: checks this machine, and the cluster if there is one.

use std::{
    collections::BTreeSet,
    net::{Ipv4Addr, TcpListener},
    process::{Command, Stdio},
};

use rustix::process::{Resource, getrlimit};
use serde::Serialize;
use serde_json::json;
use tailbound_client::{
    ADDRESS_VARIABLE, Error,
    api::{Cluster, Health, Host},
};
use tailbound_isolation::Isolation;
use tailbound_model::MAX_MEASUREMENT_AGE;

use crate::{
    cli::{Session, servers},
    failure::{Failure, Outcome},
    terminal::{
        BAD, GOOD, Text, WARN, say, say_json,
        words::{counted, grouped},
    },
};

/// The API, Raft, feed and relay ports.
const DEFAULT_PORTS: [u16; 4] = [7401, 7402, 7403, 7404];
/// A relay has a connection for each of its hosts.
const OPEN_FILES_WANTED: u64 = 8_192;
/// No decision rests on wall clocks, but the times in `status` and in graphs would be off.
const CLOCK_TOLERANCE_SECONDS: f64 = 2.0;

#[derive(clap::Args)]
pub struct Options {
    /// Print JSON
    #[arg(long)]
    json: bool,
}

#[derive(Clone, Copy, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
enum Verdict {
    Ok,
    Warning,
    Failure,
}

#[derive(Serialize)]
struct Check {
    verdict: Verdict,
    subject: &'static str,
    message: String,
}

#[derive(Default)]
struct Report(Vec<Check>);

impl Report {
    fn add(&mut self, verdict: Verdict, subject: &'static str, message: impl ToString) {
        self.0.push(Check { verdict, subject, message: message.to_string() });
    }

    /// Adds a finding, with a warning and the `advice` unless it is `fine`.
    fn judge(&mut self, subject: &'static str, fine: bool, finding: String, advice: &str) {
        match fine {
            true => self.add(Verdict::Ok, subject, finding),
            false => self.add(Verdict::Warning, subject, format!("{finding}; {advice}")),
        }
    }
}

pub async fn run(options: Options) -> Outcome {
    let mut report = Report::default();
    if let Err(cause) = check_isolation(&mut report) {
        report.add(Verdict::Failure, "isolation", cause);
    }
    check_machine(&mut report);
    match Session::open(options.json) {
        Ok(session) => {
            let cluster = session.client.cluster().await;
            check_addresses(&mut report, &session, cluster.as_ref().ok()).await;
            let checked = async { check_cluster(&mut report, &session, cluster?).await };
            if let Err(cause) = checked.await {
                report.add(Verdict::Failure, "cluster", cause);
            }
        }
        Err(failure) if std::env::var_os(ADDRESS_VARIABLE).is_some() => {
            report.add(Verdict::Failure, "cluster", failure.error.message);
        }
        Err(_) => check_ports(&mut report),
    }

    if options.json {
        say_json(&json!({"checks": report.0}));
    } else {
        report.0.iter().map(line).for_each(say);
    }
    match report.0.iter().filter(|check| check.verdict == Verdict::Failure).count() {
        0 => Ok(()),
        failures => Err(Failure::from(anyhow::anyhow!("{} failed", counted(failures, "check")))),
    }
}

fn line(check: &Check) -> Text {
    let verdict = match check.verdict {
        Verdict::Ok => Text::styled(GOOD, "ok"),
        Verdict::Warning => Text::styled(WARN, "warn"),
        Verdict::Failure => Text::styled(BAD, "FAIL"),
    };
    verdict.padded(6).then(check.subject).padded(18).then(&check.message)
}

/// Sets up what an agent would, beneath our own cgroup, and removes it again.
fn check_isolation(report: &mut Report) -> tailbound_isolation::Result<()> {
    let key = format!("doctor-{}", std::process::id());
    let host = Isolation::open(&tailbound_isolation::Config { key, cpus: None, link: None })?;
    let cpus = counted(host.cpus().count(), "CPU");
    report.add(
        Verdict::Ok,
        "isolation",
        format!("an agent here would use {}, on {cpus}", host.backend()),
    );
    for control in host.missing_controls() {
        report.add(Verdict::Warning, "isolation", format!("it would lack {control}"));
    }
    host.teardown()
}

fn check_machine(report: &mut Report) {
    let limit = getrlimit(Resource::Nofile).maximum.unwrap_or(u64::MAX);
    let finding = format!("a process may open {}", counted(limit, "file"));
    report.judge(
        "limits",
        limit >= OPEN_FILES_WANTED,
        finding,
        "raise LimitNOFILE or `ulimit -Hn`",
    );
    for (program, flag, advice) in [
        ("tc", "-V", "install iproute2 for `agent --shape`"),
        ("podman", "--version", "install it for jobs with an `image`"),
    ] {
        let found = Command::new(program).arg(flag).stdout(Stdio::null()).status().is_ok();
        let finding = format!("{program} is {}", if found { "installed" } else { "missing" });
        report.judge("tools", found, finding, advice);
    }
}

fn check_ports(report: &mut Report) {
    let taken = DEFAULT_PORTS
        .iter()
        .filter(|port| TcpListener::bind((Ipv4Addr::LOCALHOST, **port)).is_err());
    let taken: Vec<String> = taken.map(u16::to_string).collect();
    let finding = match taken.is_empty() {
        true => "the default ports, 7401 to 7404, are free".to_owned(),
        false => format!("in use: {}", taken.join(", ")),
    };
    report.judge("ports", taken.is_empty(), finding, "a new server or relay here needs others");
    report.add(Verdict::Ok, "cluster", format!("not checked, since {ADDRESS_VARIABLE} is not set"));
}

/// Checks the addresses that this machine was given, unless they are checked as members'.
async fn check_addresses(report: &mut Report, session: &Session, cluster: Option<&Cluster>) {
    let members = cluster.map_or(&[][..], |cluster| &cluster.members);
    for address in &session.target.addresses {
        if members.iter().any(|member| member.address == *address) {
            continue;
        }
        match session.health_of(address).await {
            Ok(Health { server, hold: Some(hold), .. }) => {
                report.add(Verdict::Failure, "server", format!("{server} at {address}: {hold}"));
            }
            Ok(Health { server, .. })
                if cluster.is_some() && members.iter().all(|member| member.name != server) =>
            {
                let message = format!("{server} at {address} is no member of this cluster");
                report.add(Verdict::Failure, "server", message);
            }
            Ok(health) => check_server(report, address, &health),
            Err(error) => {
                let text = error.to_string();
                report.add(
                    Verdict::Failure,
                    "server",
                    text.lines().last().unwrap_or_default().trim(),
                );
            }
        }
    }
}

fn check_server(report: &mut Report, address: &str, health: &Health) {
    let Health { server, version, later_epoch, forks, .. } = health;
    let (finding, same) =
        (format!("{server} at {address} runs {version}"), version == env!("CARGO_PKG_VERSION"));
    report.judge("server", same, finding, concat!("this is ", env!("CARGO_PKG_VERSION")));
    if health.history_unwritten {
        report.add(Verdict::Failure, "history", format!("{server} {}", servers::UNWRITTEN));
    }
    for fault in &health.history_faults {
        report.add(Verdict::Failure, "history", format!("{server} {fault}"));
    }
    for leftover in &health.history_leftovers {
        report.add(Verdict::Warning, "history", format!("{server} {leftover}"));
    }
    if let Some(epoch) = later_epoch {
        let message = format!(
            "{server} hears hosts that ignore it, since they follow another restore. To take them \
             back, recover this cluster with --after-epoch {epoch}"
        );
        report.add(Verdict::Failure, "hosts", message);
    }
    for fork in forks {
        let message = format!(
            "{server} once started on an old disk. Any write that it acknowledged alone is not in \
             the cluster, but in {fork}; see \"An old disk\" in operations.md"
        );
        report.add(Verdict::Warning, "server", message);
    }
}

async fn check_cluster(
    report: &mut Report,
    session: &Session,
    cluster: Cluster,
) -> Result<(), Error> {
    let (client, mut up) = (&session.client, 0);
    for (member, condition) in cluster.members.iter().zip(servers::examine(session, &cluster).await)
    {
        match condition {
            Ok(health) => {
                up += 1;
                check_server(report, &member.address, &health);
            }
            Err(fault) => {
                let message = format!("{} at {}: {fault}", member.name, member.address);
                report.add(Verdict::Failure, "server", message);
            }
        }
    }
    if let Some(hold) = &cluster.hold {
        report.add(Verdict::Failure, "restore", hold);
    }
    let voters = cluster.members.iter().filter(|member| member.voter).count();
    let finding = format!("{} leads {}", cluster.leader, counted(voters, "voting server"));
    if up < voters {
        report.add(Verdict::Failure, "quorum", format!("{finding}, with {up} up; stop no other"));
    } else {
        report.judge("quorum", voters >= 3, finding, "it takes three to survive the loss of one");
    }
    if voters > 1 && cluster.expected_servers.is_none_or(|servers| servers.get() == 1) {
        let message = format!(
            "a server that is restored or recovered would serve alone, and so would an old copy of \
             its disk; run `tailbound cluster expect {voters}`"
        );
        report.add(Verdict::Warning, "quorum", message);
    }
    for server in &cluster.unerased {
        let message = if cluster.members.iter().any(|member| member.name == *server) {
            format!(
                "an earlier server named {server} was removed, and may still have the cluster's keys \
                 and secrets. Leave the present {server} alone. Once the earlier server's data folder \
                 is erased, run `tailbound cluster erased {server}`"
            )
        } else {
            format!(
                "{server} was removed, and may still have the cluster's keys and secrets. Start it, \
                 and it erases them. Or erase its disk and run `tailbound cluster erased {server}`"
            )
        };
        report.add(Verdict::Warning, "server", message);
    }

    let offset = client.fleet().await?.time - tailbound_transport::clock::wall().seconds();
    let finding = format!("{} is {:.1} s from this machine", cluster.server, offset.abs());
    report.judge("clock", offset.abs() <= CLOCK_TOLERANCE_SECONDS, finding, "run NTP on both");

    let hosts = client.hosts().await?.hosts;
    let is_fresh = |host: &&Host| {
        host.measurement_age_ms
            .is_some_and(|age| u128::from(age) <= MAX_MEASUREMENT_AGE.as_millis())
    };
    let fresh = hosts.iter().filter(is_fresh).count();
    let all = counted(hosts.len(), "host");
    let finding = format!("fresh measurements from {} of {all}", grouped(fresh as u64));
    report.judge("hosts", fresh > 0 && fresh == hosts.len(), finding, "see `tailbound hosts`");
    for host in hosts.iter().filter(|host| host.shrunk_to.is_some()) {
        let finding = format!(
            "{} has less than is committed on it; add a host, or stop committed work",
            host.name
        );
        report.add(Verdict::Warning, "hosts", finding);
    }
    let missing: BTreeSet<&String> = hosts.iter().flat_map(|host| &host.missing_controls).collect();
    for control in missing {
        let lacking = hosts.iter().filter(|host| host.missing_controls.contains(control)).count();
        report.add(
            Verdict::Warning,
            "hosts",
            format!("{} without {control}", counted(lacking, "host")),
        );
    }
    Ok(())
}
