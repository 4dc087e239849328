//! Real gRPC calls whose packets cannot tell if they were late are unknown, and neither good nor missed.

use std::{net::SocketAddr, process::Stdio, time::Duration};

use rustix::process::Signal;
use tailbound_client::api::LatencyQuery;
use tailbound_devcluster::Cluster;
use tailbound_isolation::Tap;
use tailbound_model::PromiseState;
use tailbound_transport::clock;
use tempfile::TempDir;
use tokio::{
    io::{self, AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpSocket},
    process::{Child, Command},
    time::sleep,
};

use crate::{
    common::{self, eventually},
    python,
};

const SCRIPT: &str = "grpc_channel.py";

struct Cart {
    cluster: Cluster,
    address: SocketAddr,
    folder: TempDir,
}

struct Channel(Child);

impl Channel {
    async fn call(&mut self, method: &str, seconds: f32, count: u64) {
        let line = format!("{method} {seconds} {count}\n");
        self.0.stdin.as_mut().unwrap().write_all(line.as_bytes()).await.unwrap();
        self.0.stdout.as_mut().unwrap().read_u8().await.unwrap();
    }
}

impl Cart {
    /// There is nothing to test where the agent may not read packets.
    async fn start() -> Option<Self> {
        Tap::open(Tap::SMALL).ok()?;
        let (folder, cluster) =
            (python::install(SCRIPT), common::start(common::small_config(1)).await);
        let (python, path) = (python::PYTHON, folder.path().display());
        let job = format!(
            r#"name = "cart"
               command = ["{python}", "{path}/{SCRIPT}"]
               env = {{ PYTHONPATH = "{path}/packages" }}
               promise = "p99 under 1000 ms at 10 requests per second"
               ready = {{ tcp = true }}
               spans = {{ exclude = ["grpc.health.v1.Health/Check"] }}"#
        );
        common::submit(&cluster, &job).await;
        let task = common::ready_tasks(&cluster, "cart", 1).await.remove(0);
        Some(Self { cluster, address: task.address.unwrap().parse().unwrap(), folder })
    }

    fn connect(&self, address: SocketAddr) -> Channel {
        let mut command = Command::new(python::PYTHON);
        command.arg(self.folder.path().join(SCRIPT)).arg(address.to_string());
        command
            .env_clear()
            .env("PYTHONPATH", self.folder.path().join("packages"))
            .kill_on_drop(true);
        Channel(command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap())
    }

    /// Makes `count` calls in seconds of their own. Returns how many were unknown, and how many missed.
    async fn judge(&self, channel: &mut Channel, seconds: f32, count: u64) -> (u64, u64) {
        let from = clock::wall().seconds().ceil() + 1.0;
        sleep(Duration::from_secs_f64(from - clock::wall().seconds())).await;
        channel.call("Get", seconds, count).await;
        let to = clock::wall().seconds().ceil() + 1.0;
        eventually("a later second to be counted", async || {
            if clock::wall().seconds() > to {
                channel.call("Get", 0.0, 1).await;
            }
            let query = LatencyQuery { from: Some(from), ..Default::default() };
            let windows = self.cluster.client().latency("cart", query).await.ok()?;
            let (mine, later): (Vec<_>, Vec<_>) =
                windows.iter().partition(|it| it.start < to as u64);
            later.iter().find(|it| it.count + it.unread > 0)?;
            let missed = mine.iter().flat_map(|it| &it.targets).map(|it| it.missed).sum();
            Some((mine.iter().map(|it| it.unread).sum(), missed))
        })
        .await
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn late_calls_are_not_good_on_a_channel_whose_headers_changed_while_no_agent_ran() {
    let Some(mut cart) = Cart::start().await else { return };
    let mut channel = cart.connect(cart.address);
    assert_eq!(cart.judge(&mut channel, 0.0, 10).await, (0, 0));

    let agent = format!("/proc/{}/exe", cart.cluster.node("host-1").pid);
    cart.cluster.signal("host-1", Signal::TERM).unwrap();
    eventually("the agent to stop", async || std::fs::read_link(&agent).err()).await;
    channel.call("Put", 0.0, 1).await;
    cart.cluster.restart("host-1").unwrap();
    cart.judge(&mut channel, 0.0, 1).await;

    assert_eq!(cart.judge(&mut channel, 1.5, 40).await, (40, 0));
    eventually("the promise to be unmeasured", async || {
        channel.call("Get", 1.5, 10).await;
        let state = cart.cluster.client().job("cart").await.ok()?.summary.promise_state?;
        assert_ne!(state, PromiseState::Holding);
        (state == PromiseState::Unmeasured).then_some(())
    })
    .await;
}

/// Carries one connection to `service`, and takes its replies at about 100 kB a second.
async fn narrow_link(listener: TcpListener, service: SocketAddr) -> io::Result<()> {
    let (mut client, socket) = (listener.accept().await?.0, TcpSocket::new_v4()?);
    socket.set_recv_buffer_size(8192)?;
    let mut service = socket.connect(service).await?;
    let ((mut asked, mut told), (mut replies, mut requests)) = (client.split(), service.split());
    let trickle = async {
        while io::copy(&mut (&mut replies).take(1), &mut told).await? > 0 {
            let mut piece = [0; 1000];
            let length = replies.try_read(&mut piece).unwrap_or(0);
            told.write_all(&piece[..length]).await?;
            sleep(Duration::from_millis(10)).await;
        }
        Ok(())
    };
    tokio::try_join!(io::copy(&mut asked, &mut requests), trickle).map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn prompt_replies_that_wait_behind_others_for_a_slow_client_are_not_late() {
    let Some(cart) = Cart::start().await else { return };
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let mut channel = cart.connect(listener.local_addr().unwrap());
    tokio::spawn(narrow_link(listener, cart.address));
    cart.judge(&mut channel, 0.0, 1).await;

    let (unknown, missed) = cart.judge(&mut channel, 0.0, 40).await;
    assert_eq!(missed, 0, "{unknown} were unknown");
    assert!(unknown >= 20, "only {unknown} were unknown, though 30 took over 1 s");
}
