//! A thread-per-connection HTTP service.
//!
//! | Request | Does |
//! |---|---|
//! | `GET /key/N` | The service's work, with one SERVER span |
//! | `GET /ready` | 200 once ready, 503 before that and while stopping |
//! | `POST /delay?ms=50&share=1&for_ms=2500` | Replaces the injected latency; `ms=0` ends it |

mod delay;
mod handler;
mod http;

use std::{
    net::{IpAddr, SocketAddr, TcpListener},
    sync::Arc,
    thread,
    time::Duration,
};

use anyhow::Context;
pub use delay::set_delay;
use signal_hook::{
    consts::{SIGINT, SIGTERM},
    iterator::Signals,
};

use crate::{
    flags,
    otlp::{Exporter, SpanQueue},
    stalls,
};

/// What a service's speed depends on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Kind {
    /// Computes.
    Cpu,
    /// Follows pointers through a table that fits a core's cache.
    Cache,
    /// Computes, then writes 4 KiB and waits for the disk.
    Fsync,
    /// Computes, then sends a large reply.
    Reply,
}

/// The flags of `lab service`.
#[derive(Debug, clap::Args)]
pub struct Options {
    /// The port to listen on; 0 picks a free one.
    #[arg(long, env = "PORT")]
    port: u16,
    /// The address to listen on.
    #[arg(long, default_value = "0.0.0.0")]
    bind: IpAddr,
    /// What the service's speed depends on.
    #[arg(long, value_enum, default_value_t = Kind::Cpu)]
    kind: Kind,
    /// About how long a request computes when undisturbed.
    #[arg(long, default_value = "50us", value_parser = flags::duration)]
    work: Duration,
    /// The size of the cache kind's table.
    #[arg(long, default_value_t = 512, value_parser = clap::value_parser!(u32).range(1..=1 << 22))]
    cache_kib: u32,
    /// The size of the reply kind's answers.
    #[arg(long, default_value_t = 8)]
    reply_kib: u16,
    /// Requests cost five times as much at first, falling to normal over this time.
    #[arg(long, default_value = "0s", value_parser = flags::duration)]
    warmup: Duration,
    /// How long `/ready` fails after the start.
    #[arg(long, default_value = "0s", value_parser = flags::duration)]
    ready_after: Duration,
    /// The share of requests that fail with status 500.
    #[arg(long, default_value_t = 0.0, value_parser = flags::share)]
    fail_share: f64,
    /// Delay only this many requests at once. The rest queue, and fail if that would take over a second.
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..))]
    workers: Option<u16>,
    #[command(flatten)]
    delay: delay::Schedule,
}

/// Serves until SIGTERM or SIGINT, then finishes the requests in hand and exports their spans.
pub(crate) fn run(options: Options) -> anyhow::Result<()> {
    stalls::reserve_descriptors();
    stalls::set_huge_pages(false)?;
    let mut signals = Signals::new([SIGTERM, SIGINT])?;
    let address = SocketAddr::new(options.bind, options.port);
    let (spans, export) = Exporter::from_env()?.map(SpanQueue::start).unzip();
    let handler = Arc::new(handler::Handler::new(options, spans.clone())?);
    let listener = TcpListener::bind(address).with_context(|| format!("listening on {address}"))?;
    println!("listening on {}", listener.local_addr()?);

    let server = Arc::clone(&handler);
    thread::spawn(move || http::serve(&listener, &server));
    signals.forever().next();
    handler.drain();
    if let (Some(spans), Some(export)) = (spans, export) {
        spans.close();
        export.join().ok().context("the span exporter panicked")?;
    }
    Ok(())
}
