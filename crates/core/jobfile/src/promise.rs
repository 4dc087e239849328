//! The promise sentence: `TARGET (and TARGET)* at RATE`.

use tailbound_model::{Promise, Quantile, Target};

use crate::{
    limits::{MAX_DURATION, MAX_RATE, MAX_TARGETS, MIN_TARGET_LATENCY},
    quantity::Scanner,
};

const EXAMPLE: &str = "p99 under 25 ms at 8,000 requests per second";

/// Reads a promise in its long or short form. The error gives the cause and the fix.
pub fn parse_promise(text: &str) -> Result<Promise, String> {
    let promise = sentence(&mut Scanner::new(text))
        .map_err(|cause| format!("{cause}; a promise reads \"{EXAMPLE}\""))?;
    for pair in promise.targets.windows(2) {
        let (lower, higher) = (pair[0], pair[1]);
        if lower.quantile == higher.quantile {
            return Err(format!("{} has two targets; keep one", lower.quantile));
        }
        if lower.latency > higher.latency {
            return Err(format!(
                "\"{higher}\" is stricter than \"{lower}\"; give the higher quantile the longer time"
            ));
        }
    }
    if promise.targets.len() > MAX_TARGETS {
        return Err(format!("has {} targets; keep at most {MAX_TARGETS}", promise.targets.len()));
    }
    Ok(promise)
}

fn sentence(scanner: &mut Scanner) -> Result<Promise, String> {
    let mut targets = vec![target(scanner)?];
    loop {
        let comma = scanner.take(&[",", ";"]);
        if scanner.take(&["at", "@"]) {
            break;
        }
        if !(scanner.take(&["and", "&&", "&"]) || comma) {
            return Err(scanner.expected("\"at\" and the request rate"));
        }
        targets.push(target(scanner)?);
    }
    let rate = rate(scanner)?;
    scanner.take(&["."]);
    scanner.end("nothing after the rate")?;
    targets.sort_by_key(|target| target.quantile);
    Ok(Promise { targets, rate })
}

fn target(scanner: &mut Scanner) -> Result<Target, String> {
    let quantile = quantile(scanner)?;
    scanner.take(&["latency", "of requests"]);
    if !scanner.take(&["under", "below", "within", "less than", "at most", "<=", "<", "≤"]) {
        return Err(scanner.expected("\"under\" or \"<\""));
    }
    let latency = scanner.duration()?;
    if !(MIN_TARGET_LATENCY..=MAX_DURATION).contains(&latency) {
        return Err(format!("a target lies between {MIN_TARGET_LATENCY:?} and {MAX_DURATION:?}"));
    }
    Ok(Target { quantile, latency })
}

fn quantile(scanner: &mut Scanner) -> Result<Quantile, String> {
    const WHAT: &str = "a quantile such as p99 or p99.9";
    if scanner.take(&["median"]) {
        return Ok(Quantile::P50);
    }
    let prefixed = scanner.take(&["p"]);
    let percent = scanner.number(WHAT)?;
    if !prefixed && !scanner.take(&["%", "th percentile"]) {
        return Err(format!("expected {WHAT} before each target"));
    }
    match percent.times(10_000) {
        // Monitoring tools write p99.9 as p999.
        9_990_000 if prefixed => Ok(Quantile::P999),
        99_990_000 if prefixed => Ok(Quantile(999_900)),
        1..10_000 => Err("a quantile is a percentage: write p99, not p0.99".into()),
        millionths @ 10_000..1_000_000 if percent.is_whole_times(10_000) => {
            Ok(Quantile(millionths as u32))
        }
        _ => Err("a quantile lies between p1 and p99.9999".into()),
    }
}

/// Reads a rate as a promise has it, such as "8k rps". A bare number is requests a second.
pub fn parse_rate(text: &str) -> Result<u64, String> {
    let whole = |text: &str| {
        let mut scanner = Scanner::new(text);
        rate(&mut scanner).and_then(|rate| scanner.end("the end").map(|()| rate))
    };
    // A rate that is out of range was read to its end, so its unit is not at fault.
    whole(&format!("{text} rps"))
        .or_else(|cause| if cause == out_of_range() { Err(cause) } else { whole(text) })
}

fn rate(scanner: &mut Scanner) -> Result<u64, String> {
    const PERIODS: [(&[&str], u64); 3] =
        [(&["s", "sec", "second"], 1), (&["min", "minute"], 60), (&["h", "hr", "hour"], 3_600)];
    scanner.take(&["up to"]);
    let amount = scanner.number("a rate such as 8,000 or 8k")?;
    let thousands_per_second = scanner.take(&["krps", "kqps"]);
    let factor = if thousands_per_second {
        1_000
    } else {
        scanner.unit(&[(&["k", "thousand"], 1_000), (&["m", "million"], 1_000_000)]).unwrap_or(1)
    };
    if factor == 1 && amount.point_may_group() {
        return Err("a point before three digits is ambiguous: write 8000 or 8,000".into());
    }
    let period_seconds = if thousands_per_second || scanner.take(&["rps", "qps"]) {
        1
    } else if scanner.take(&["rpm"]) {
        60
    } else {
        scanner.take(&["requests", "request", "reqs", "req", "r", "queries", "calls"]);
        let per = scanner.take(&["per", "a", "an", "/"]);
        let period = if per { scanner.unit(&PERIODS) } else { None };
        period.ok_or_else(|| scanner.expected("\"requests per second\" or \"rps\""))?
    };
    // Rounding up promises a little more than was asked for, never less.
    match amount.times(factor).div_ceil(period_seconds) {
        rate @ 1..=MAX_RATE => Ok(rate),
        _ => Err(out_of_range()),
    }
}

fn out_of_range() -> String {
    format!("the rate lies between 1 and {MAX_RATE} requests per second")
}
