//! Amounts as Docker and Kubernetes write them. The two disagree on what `m` and `G` mean.

fn split(text: &str) -> Option<(f64, &str)> {
    let text = text.trim();
    let unit = text.trim_start_matches(|it: char| it.is_ascii_digit() || it == '.');
    Some((text[..text.len() - unit.len()].parse().ok()?, unit.trim()))
}

/// Cores or bytes, from `500m`, `1Gi` or `129e6`.
pub(crate) fn quantity(text: &str) -> Option<f64> {
    let (number, unit) = split(text)?;
    let power = |letter| "KMGTP".find(letter).map(|at| at as i32 + 1);
    let factor = match unit.as_bytes() {
        [] => 1.0,
        b"m" => 0.001,
        b"k" => 1e3,
        [letter] => 1000f64.powi(power(char::from(*letter))?),
        [letter, b'i'] => 1024f64.powi(power(char::from(*letter))?),
        _ => return text.trim().parse().ok(),
    };
    Some(number * factor)
}

/// Bytes, from `512m` or `1gb`, which are powers of 1,024.
pub(crate) fn docker_bytes(text: &str) -> Option<f64> {
    let (number, unit) = split(text)?;
    let unit = unit.to_ascii_lowercase();
    let unit = unit.trim_end_matches('b').trim_end_matches('i');
    let power = ["", "k", "m", "g", "t"].iter().position(|it| *it == unit)?;
    Some(number * 1024f64.powi(power as i32))
}

/// Seconds, from `1m30s`.
pub(crate) fn docker_seconds(text: &str) -> Option<f64> {
    tailbound_jobfile::parse_duration(text).ok().map(|it| it.as_secs_f64())
}

/// As a job file has it, rounded up.
pub(crate) fn memory(bytes: f64) -> String {
    format!("{}MiB", (bytes / f64::from(1 << 20)).ceil())
}

/// As a job file has it.
pub(crate) fn time(seconds: f64) -> String {
    match seconds.fract() == 0.0 {
        true => format!("{seconds}s"),
        false => format!("{}ms", (seconds * 1e3).ceil()),
    }
}
