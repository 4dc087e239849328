//! The largest job that is accepted.

use std::time::Duration;

use tailbound_model::{Memory, Millicores};

/// A job is copied into the log and to each of its hosts, so it has to stay small.
pub const MAX_FILE_BYTES: usize = 256 << 10;
/// All replicas are granted in one log entry.
pub const MAX_REPLICAS: u32 = 10_000;
/// Tasks in one run of a batch job.
pub const MAX_TASKS: u32 = 1_000_000;
/// Further runs of one failed batch task.
pub const MAX_RETRIES: u32 = 100;
/// The words of `command` together. JSON escapes can double it and still fit a request.
pub const MAX_COMMAND_BYTES: usize = 32 << 10;
/// The names and values of `env` together.
pub const MAX_ENV_BYTES: usize = 64 << 10;
/// Entries in `files`.
pub const MAX_FILES: usize = 100;
/// Their contents together. In base64 they still fit a request.
pub const MAX_FILES_BYTES: usize = 128 << 10;
/// A URL in `fetch`, which may carry a signature.
pub const MAX_URL_BYTES: usize = 4 << 10;
/// Entries in `command`, `env` or `secrets`.
pub const MAX_ENTRIES: usize = 1_000;
/// Entries in `require`, `ports` or a list in `spans`, which are searched for each host or span.
pub const MAX_SHORT_ENTRIES: usize = 32;
/// A label, image, path, span name, schedule or promise.
pub const MAX_TEXT_BYTES: usize = 512;
/// Each target is counted exactly, in every window of every task.
pub const MAX_TARGETS: usize = 4;
/// Requests per second.
pub const MAX_RATE: u64 = 1_000_000_000;
/// Below this, the kernel's own scheduling decides the latency.
pub const MIN_TARGET_LATENCY: Duration = Duration::from_micros(1);
/// A target, warm-up, time-out or interval.
pub const MAX_DURATION: Duration = Duration::from_secs(3_600);
/// Faster health checks would be load of their own.
pub const MIN_CHECK_INTERVAL: Duration = Duration::from_millis(10);
/// Cores for one task.
pub const MAX_CPU: Millicores = Millicores(1_024_000);
/// Hardly any program starts in less, so a smaller amount is nearly always a forgotten unit.
pub const MIN_MEMORY: Memory = Memory::mib(1);
/// Memory for one task.
pub const MAX_MEMORY: Memory = Memory::mib(64 << 20);
/// The most that Linux allows a machine.
pub const MAX_PROCESSES: u32 = 4_194_304;
/// Either side of 0.
pub const MAX_PRIORITY: u32 = i32::MAX as u32;
/// One attempt of a batch task.
pub const MAX_TIMEOUT: Duration = Duration::from_secs(366 * 24 * 3_600);
/// A team's quota: ten times the largest cell, and within what [`Millicores`] can count.
pub const MAX_CPU_QUOTA: Millicores = Millicores(4_000_000_000);
/// A team's weight.
pub const MAX_WEIGHT: u32 = 1_000_000;
