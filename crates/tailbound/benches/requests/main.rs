//! What it costs to time 100,000 requests a second, behind stacked devices and beside 400,000 idle
//! sockets, and whether each is counted. It needs root, `ip` and about eight cores.
//!
//! ```sh
//! cargo bench -p tailbound --bench requests -- [RATE [SOCKETS]]
//! ```
//!
//! It runs the same load untimed and then timed. Copying packets is work for whoever sends them, so
//! the cost is the agent's CPU and what the client and the service use more.

mod ebpf;
mod load;
mod network;

use std::{
    fs,
    net::SocketAddr,
    process::{Child, Command, Stdio},
    thread::sleep,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use tailbound_client::api::LatencyQuery;
use tailbound_devcluster::{Cluster, Config};
use tailbound_transport::clock;

const LENGTH: Duration = Duration::from_secs(15);
const PORT: u16 = 7000;

fn main() -> Result<()> {
    let arguments: Vec<String> = std::env::args().skip(1).filter(|it| it != "--bench").collect();
    match arguments.first().map(String::as_str) {
        Some("serve") => {
            arguments.get(1).map(|entrance| fs::write(entrance, "0")).transpose()?;
            return load::serve(PORT);
        }
        Some("hold") => return network::hold(arguments[1].parse()?),
        _ => {}
    }
    let number = |at: usize, default| arguments.get(at).map_or(Ok(default), |it| it.parse());
    let (rate, sockets) = (number(0, 100_000)?, number(1, 400_000)?);
    let outside = network::build()?;
    let _crowd = network::crowd(sockets)?;
    let service = SocketAddr::from((network::HOST, PORT));
    let send = |pids: &[u32]| measure(pids, || load::send(&outside, service, rate, LENGTH));

    let server = Helper::start(&["serve"])?;
    let (sent, untimed) = send(&[std::process::id(), server.0.id()])?;
    let untimed: f64 = untimed.iter().sum();
    println!("untimed: {} requests a second on {untimed:.3} cores", sent / LENGTH.as_secs());

    drop(server);
    let probe = ebpf::Probe::attach()?;
    let server = Helper::start(&["serve", &probe.entrance().to_string_lossy()])?;
    let (sent, cores) = send(&[std::process::id(), server.0.id()])?;
    let more = cores.iter().sum::<f64>() - untimed;
    println!("ebpf: {} of {sent} counted; {more:.3} cores more in the load", probe.count());
    drop((server, probe));

    let runtime = tokio::runtime::Runtime::new()?;
    let (cluster, task) = runtime.block_on(start_promise())?;
    let from = clock::wall().seconds().floor();
    let (sent, cores) = send(&[cluster.node("host-1").pid, std::process::id(), task])?;
    let status = fs::read_to_string(format!("/proc/{}/status", cluster.node("host-1").pid))?;
    let memory = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap_or("").trim();
    sleep(Duration::from_secs(4));
    let query = LatencyQuery {
        from: Some(from),
        to: Some(from + LENGTH.as_secs_f64() + 2.0),
        ..Default::default()
    };
    let windows = runtime.block_on(cluster.client().latency("web", query))?;
    let counted: u64 = windows.iter().map(|window| window.count).sum();
    let coverage = windows.iter().map(|window| window.coverage).fold(1.0, f64::min);
    let (agent, more) = (cores[0], cores[1] + cores[2] - untimed);
    println!(
        "timed: {counted} of {sent} counted, coverage {coverage}; {more:.3} cores more in the load, \
         {agent:.3} in the agent ({memory}), {:.3} in all",
        agent + more
    );
    ensure!(counted == sent || coverage < 1.0, "requests were lost, and nothing said so");
    cluster.stop()
}

/// Starts a cluster that runs the service with a promise, and gives the service's process.
async fn start_promise() -> Result<(Cluster, u32)> {
    let config =
        Config { servers: 1, relays: 1, hosts: 1, ..Config::new(env!("CARGO_BIN_EXE_tailbound")) };
    let cluster = Cluster::start(config).await?;
    let folder = tempfile::tempdir_in("/tmp")?;
    let program = folder.path().join("service");
    fs::copy(std::env::current_exe()?, &program)?;
    Command::new("chmod").arg("a+rx").arg(folder.path()).status()?;
    let job = format!(
        "name = 'web'\ncommand = [{program:?}, 'serve']\nports = {{ http = {PORT} }}\ncpu = 3\n\
         ready = {{ tcp = true, port = 'http' }}\npromise = 'p99 under 50 ms at 100k rps'"
    );
    cluster.client().apply(&tailbound_jobfile::from_toml(&job)?, None).await?;
    for _ in 0..300 {
        let task = cluster.client().job("web").await?.tasks.into_iter().find(|task| task.ready);
        if let Some(pid) = task.and_then(|task| task.pid) {
            return Ok((cluster, pid));
        }
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    anyhow::bail!("the service did not become ready")
}

/// What `work` gives, and the cores that each process used meanwhile.
fn measure<T>(pids: &[u32], work: impl FnOnce() -> Result<T>) -> Result<(T, Vec<f64>)> {
    let seconds = |pid: &u32| -> Result<f64> {
        let stat = fs::read_to_string(format!("/proc/{pid}/stat"))?;
        let fields = stat.rsplit_once(") ").context("a name in brackets")?.1.split(' ');
        Ok(fields.skip(11).take(2).map(str::parse::<f64>).sum::<Result<f64, _>>()? / 100.0)
    };
    let read = || pids.iter().map(seconds).collect::<Result<Vec<_>>>();
    let (before, start, outcome) = (read()?, Instant::now(), work()?);
    let cores = |(after, before): (f64, f64)| (after - before) / start.elapsed().as_secs_f64();
    Ok((outcome, read()?.into_iter().zip(before).map(cores).collect()))
}

/// This program in another role, until it is dropped.
struct Helper(Child);

impl Helper {
    /// Returns once it has printed a line.
    fn start(arguments: &[&str]) -> Result<Self> {
        let mut command = Command::new(std::env::current_exe()?);
        let mut helper = Self(command.args(arguments).stdout(Stdio::piped()).spawn()?);
        std::io::Read::read_exact(helper.0.stdout.as_mut().context("a pipe")?, &mut [0])?;
        Ok(helper)
    }
}

impl Drop for Helper {
    fn drop(&mut self) {
        let _gone = self.0.kill().and_then(|()| self.0.wait());
    }
}
