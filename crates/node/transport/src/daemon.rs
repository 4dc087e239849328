//! What every long-running process needs besides its connections.

use std::{io, net::SocketAddr};

use anyhow::Context;
use axum::{Router, http::header::CONTENT_TYPE, routing::get};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::{
    net::TcpListener,
    signal::unix::{SignalKind, signal},
};

/// The media type of Prometheus's text format.
pub const PROMETHEUS_TEXT: &str = "text/plain; version=0.0.4; charset=utf-8";

/// Lifts the limit on open files to its ceiling: the usual 1,024 is too few for a fleet's sockets.
pub fn raise_file_limit() -> anyhow::Result<()> {
    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })
        .context("cannot raise the limit on open files")
}

/// Catches SIGINT and SIGTERM from now on. The future is ready once either has come.
pub fn stop_signal() -> io::Result<impl Future<Output = ()>> {
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut terminate = signal(SignalKind::terminate())?;
    Ok(async move {
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
        }
    })
}

/// Answers `GET /metrics` with what `render` gives, over plain HTTP and in the background.
pub async fn serve_metrics(
    address: SocketAddr,
    render: impl Fn() -> String + Clone + Send + Sync + 'static,
) -> anyhow::Result<()> {
    let listener = TcpListener::bind(address).await;
    let listener = listener.with_context(|| format!("cannot serve metrics on {address}"))?;
    let page = get(async move || ([(CONTENT_TYPE, PROMETHEUS_TEXT)], render()));
    tokio::spawn(axum::serve(listener, Router::new().route("/metrics", page)).into_future());
    Ok(())
}
