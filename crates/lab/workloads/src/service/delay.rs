//! Injected latency. The request sleeps, as it would for a slow dependency.

use std::{net::SocketAddr, time::Duration};

use anyhow::Context;

use crate::flags;

/// Which requests are delayed, and by how much.
#[derive(Clone, Copy, Debug, clap::Args)]
pub(super) struct Schedule {
    /// Latency to add to requests.
    #[arg(long, default_value = "0s", value_parser = flags::duration)]
    delay: Duration,
    /// The share of requests that are delayed.
    #[arg(long, default_value_t = 1.0, value_parser = flags::share)]
    delay_share: f64,
    /// Delay only at the end of each such period of the wall clock, so all replicas do so together.
    #[arg(long, value_parser = flags::period)]
    delay_every: Option<Duration>,
    /// How long each periodic delay lasts.
    #[arg(long, default_value = "1200ms", value_parser = flags::duration, requires = "delay_every")]
    delay_for: Duration,
    #[arg(skip)]
    until: Option<Duration>,
}

impl Schedule {
    /// Reads the query of `POST /delay`, received at Unix time `now`.
    pub(super) fn from_query(query: &str, now: Duration) -> Option<Self> {
        let (delay, delay_for) = (Duration::ZERO, Duration::ZERO);
        let mut schedule =
            Self { delay, delay_share: 1.0, delay_every: None, delay_for, until: None };
        let millis =
            |text: &str| text.parse::<u32>().ok().map(|ms| Duration::from_millis(ms.into()));
        for pair in query.split('&') {
            match pair.split_once('=')? {
                ("ms", value) => schedule.delay = millis(value)?,
                ("share", value) => schedule.delay_share = flags::share(value).ok()?,
                ("for_ms", value) => schedule.until = Some(now + millis(value)?),
                _ => return None,
            }
        }
        Some(schedule)
    }

    /// The delay of a request at Unix time `now`.
    pub(super) fn draw(&self, now: Duration) -> Duration {
        let due = self.delay_every.is_none_or(|every| flags::in_burst(now, every, self.delay_for))
            && self.until.is_none_or(|until| now < until);
        if due && rand::random_bool(self.delay_share) { self.delay } else { Duration::ZERO }
    }
}

/// Makes a running service delay every request, for `lasting` or until it is told otherwise.
pub fn set_delay(
    service: SocketAddr,
    delay: Duration,
    lasting: Option<Duration>,
) -> anyhow::Result<()> {
    let limit = lasting.map(|time| format!("&for_ms={}", time.as_millis())).unwrap_or_default();
    let url = format!("http://{service}/delay?ms={}{limit}", delay.as_millis());
    let config = ureq::Agent::config_builder().proxy(None);
    let http: ureq::Agent = config.timeout_global(Some(Duration::from_secs(10))).build().into();
    http.post(&url).send_empty().context(url)?;
    Ok(())
}
