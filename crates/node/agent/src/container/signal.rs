//! Asks a container's command to stop, in the way that its image names.

use std::{fs, path::Path};

use anyhow::Context;

/// In the bundle of an earlier release: the command's process id, as the container numbers it.
const PID_FILE: &str = "pid";
const SIGNAL_FILE: &str = "stop-signal";

/// Writes down an image's `STOPSIGNAL`.
pub fn remember(bundle: &Path, name: Option<&str>) -> anyhow::Result<()> {
    let Some(name) = name.filter(|name| !name.is_empty()) else { return Ok(()) };
    let signal = number(name).with_context(|| format!("its STOPSIGNAL {name:?} is no signal"))?;
    Ok(fs::write(bundle.join(SIGNAL_FILE), signal.to_string())?)
}

/// The container's stop signal.
pub fn named_in(bundle: &Path) -> i32 {
    let text = fs::read_to_string(bundle.join(SIGNAL_FILE)).ok();
    text.and_then(|text| text.parse().ok()).unwrap_or(libc::SIGTERM)
}

/// The stop signal, and which of the task's `processes` gets it, unless that is process 1.
///
/// Where an earlier release left runc as process 1, that keeps SIGWINCH, which stops Apache's httpd.
pub fn target(bundle: &Path, processes: &[u32]) -> (i32, Option<u32>) {
    let command = fs::read_to_string(bundle.join(PID_FILE)).ok().and_then(|inner| {
        processes.iter().copied().find(|pid| inner_id(*pid).as_deref() == Some(inner.trim()))
    });
    (named_in(bundle), command)
}

/// A process's id in its own namespace.
fn inner_id(pid: u32) -> Option<String> {
    let status = fs::read(format!("/proc/{pid}/status")).ok()?;
    let status = String::from_utf8_lossy(&status);
    let ids = status.lines().find_map(|line| line.strip_prefix("NSpid:"))?;
    ids.split_whitespace().last().map(Into::into)
}

/// Reads the forms that Docker does.
fn number(name: &str) -> Option<i32> {
    let name = name.trim().to_uppercase();
    let name = name.strip_prefix("SIG").unwrap_or(&name);
    let from = |base: i32, offset: &str| match offset {
        "" => Some(base),
        _ => base.checked_add(offset.parse().ok()?),
    };
    let is_named = |signal: &i32| {
        signal_hook::low_level::signal_name(*signal).is_some_and(|known| known[3..] == *name)
    };
    // The numbers are those of the GNU C library, which images are written for.
    let signal = match (name.strip_prefix("RTMIN"), name.strip_prefix("RTMAX")) {
        (Some(offset), _) => from(34, offset),
        (_, Some(offset)) => from(64, offset),
        _ if name == "PWR" => Some(libc::SIGPWR),
        _ => name.parse().ok().or_else(|| (1..32).find(is_named)),
    };
    signal.filter(|signal| (1..=64).contains(signal))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stop_signal_is_read_in_every_form() {
        let names = ["SIGQUIT", "int", "28", "SIGWINCH", "SIGRTMIN+3", "RTMAX-1", "SIGPWR"];
        assert_eq!(names.map(|name| number(name).unwrap()), [3, 2, 28, 28, 37, 63, 30]);
        assert_eq!(["0", "65", "SIGNAL", "RTMIN+x", "SIG"].map(number), [None; 5]);
    }
}
