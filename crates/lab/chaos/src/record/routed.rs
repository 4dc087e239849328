//! A job whose replicas call each other through their hosts' routers, and tell of every request.

use std::net::SocketAddr;

use anyhow::Result;
use serde_json::{Value, json};
use tokio::{
    io::{AsyncBufReadExt, BufReader},
    net::TcpStream,
};

use super::paced::listen_for;
use crate::history::{Entry, Journal};

/// Nothing listens on it. It keeps a lost host's replica from being replaced beside another one.
const ONLY_PORT: u16 = 7497;

/// Starts a recorder that the machine of `neighbour` can reach, and gives the job that reports to it.
pub async fn job(
    name: &str,
    replicas: usize,
    neighbour: SocketAddr,
    journal: Journal,
) -> Result<Value> {
    let listener = listen_for(neighbour).await?;
    let (variable, recorder) = (name.to_uppercase().replace('-', "_"), listener.local_addr()?);
    let command =
        format!("tailbound lab numbered --to ${{ADDRESS_{variable}}} --recorder {recorder}");
    tokio::spawn(async move {
        while let Ok((task, _)) = listener.accept().await {
            tokio::spawn(record(task, journal.clone()));
        }
    });
    Ok(json!({
        "name": name, "command": Vec::from_iter(command.split(' ')), "replicas": replicas,
        "calls": [name], "protocol": "http", "idempotent": ["GET /*"],
        "class": "reserved", "cpu": 0.02, "memory": "64MiB",
        "ports": { "only": ONLY_PORT },
    }))
}

async fn record(task: TcpStream, journal: Journal) {
    let mut lines = BufReader::new(task).lines();
    while let Ok(Some(line)) = lines.next_line().await
        && let Ok(sighting) = serde_json::from_str(&line)
    {
        journal.log(Entry::Routed { sighting });
    }
}
