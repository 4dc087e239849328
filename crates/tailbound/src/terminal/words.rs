//! Numbers, times and states as people read them.

use std::time::{Duration, UNIX_EPOCH};

use serde::Serialize;
use tailbound_model::{PromiseState, Quantile};
pub use tailbound_model::{counted, duration_text as millis, grouped};

use super::{BAD, DIM, GOOD, Text, WARN};

pub fn cores(cores: f64) -> String {
    match cores {
        1_000.0.. => grouped(cores.round() as u64),
        0.01.. => ((cores * 100.0).round() / 100.0).to_string(),
        _ => ((cores * 1_000.0).round() / 1_000.0).to_string(),
    }
}

/// Unix seconds as UTC.
pub fn time(seconds: f64) -> String {
    const YEAR_9999: f64 = 253_370_764_800.0;
    let since_1970 = Duration::from_secs(seconds.min(YEAR_9999) as u64);
    humantime::format_rfc3339_seconds(UNIX_EPOCH + since_1970).to_string()
}

/// A state's name in the API.
pub fn name(state: impl Serialize) -> String {
    serde_json::json!(state).as_str().unwrap_or_default().to_owned()
}

/// Nothing, for a value that is absent.
pub fn or_blank(value: Option<impl ToString>) -> String {
    value.map(|value| value.to_string()).unwrap_or_default()
}

pub fn promise_state(state: PromiseState) -> Text {
    let style = match state {
        PromiseState::Holding => GOOD,
        PromiseState::Probation => DIM,
        PromiseState::Broken => BAD,
        PromiseState::AtRisk | PromiseState::OverRate | PromiseState::Unmeasured => WARN,
    };
    Text::styled(style, state)
}

/// 0.999 as "p99.9".
pub fn quantile(share: f64) -> Quantile {
    Quantile((share * 1e6).round() as u32)
}
