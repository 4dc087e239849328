//! An unchanged Redis on a volume, and the one client that counts up in it.

use std::time::Duration;

use anyhow::{Context, Result};
use serde_json::{Value, json};
use tokio::{
    io::{AsyncBufReadExt, AsyncWriteExt, BufReader},
    net::TcpStream,
    sync::watch,
    time::timeout,
};
use tokio_util::task::AbortOnDropHandle;

use super::Api;
use crate::{
    history::{Entry, Request},
    sleep,
};

/// The label of the host that runs the store.
pub const DEPOT: (&str, &str) = ("role", "depot");

const WRITE_GAP_SECONDS: f64 = 0.01;
const RECONNECT_SECONDS: f64 = 0.2;
const ANSWER_TIMEOUT: Duration = Duration::from_secs(2);

pub struct Store {
    pub spec: Value,
    password: String,
}

/// Writes until it is dropped.
pub struct Writer {
    sums: watch::Receiver<u64>,
    _task: AbortOnDropHandle<()>,
}

impl Store {
    /// Its port is not fixed, so nothing but the product keeps a second copy from starting.
    pub fn new(name: &str, host: &str) -> Self {
        let password = rand::random::<u128>().to_string();
        // The witness reads its environment, which a process title would overwrite.
        let command = format!(
            "redis-server --port ${{PORT}} --dir ${{VOLUME_DATA}} --requirepass {password} \
             --appendonly yes --appendfsync always --set-proc-title no --save 999999 1"
        );
        let spec = json!({
            "name": name, "command": Vec::from_iter(command.split(' ')), "volumes": ["data"],
            "ready": { "tcp": true }, "cpu": 0.1, "memory": "128MiB", "require": { "host": host },
        });
        Self { spec, password }
    }

    pub fn write(&self, api: Api) -> Writer {
        let path = format!("{}/endpoints", Request::submit(self.spec.clone()).path);
        let (password, (sum, sums)) = (self.password.clone(), watch::channel(0));
        let task = tokio::spawn(async move {
            let mut address = String::new();
            loop {
                let listed = api.send(&Request::get(&path)).await;
                let listed = listed.success().and_then(|it| it["endpoints"][0]["address"].as_str());
                address = listed.map_or(address, str::to_owned);
                // Only acknowledgements are judged, and the run ends only after one more.
                let _ = count_up(&api, &address, &password, &sum).await;
                sleep(RECONNECT_SECONDS).await;
            }
        });
        Writer { sums, _task: AbortOnDropHandle::new(task) }
    }
}

impl Writer {
    /// Waits for a write that was sent after this call.
    pub async fn next_write(&self) {
        let mut sums = self.sums.clone();
        sums.mark_unchanged();
        for _ in 0..2 {
            sums.changed().await.expect("the writer runs until it is dropped");
        }
    }
}

/// Returns when the connection fails.
async fn count_up(
    api: &Api,
    address: &str,
    password: &str,
    sums: &watch::Sender<u64>,
) -> Result<()> {
    let mut stream = BufReader::new(timeout(ANSWER_TIMEOUT, TcpStream::connect(address)).await??);
    ask(&mut stream, &format!("AUTH {password}")).await?;
    loop {
        let answer = ask(&mut stream, "INCR sum").await?;
        let sum = answer.trim().strip_prefix(':').context("it was refused")?.parse()?;
        api.journal.log(Entry::Stored { sum });
        sums.send_replace(sum);
        sleep(WRITE_GAP_SECONDS).await;
    }
}

async fn ask(stream: &mut BufReader<TcpStream>, command: &str) -> Result<String> {
    let mut answer = String::new();
    stream.write_all(format!("{command}\r\n").as_bytes()).await?;
    timeout(ANSWER_TIMEOUT, stream.read_line(&mut answer)).await??;
    Ok(answer)
}
