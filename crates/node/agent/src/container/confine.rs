//! The parts of the kernel that a container does not reach.
//!
//! Its user has no capability, so the kernel itself refuses whatever needs one. These lists cover the
//! rest: what any user may do, but few programs need and many escapes have used.

use serde_json::{Value, json};

/// They show the host's memory, keys, timers, firmware or use of power.
pub const HIDDEN_PATHS: [&str; 12] = [
    "/proc/acpi",
    "/proc/asound",
    "/proc/interrupts",
    "/proc/kcore",
    "/proc/keys",
    "/proc/latency_stats",
    "/proc/sched_debug",
    "/proc/scsi",
    "/proc/timer_list",
    "/proc/timer_stats",
    "/sys/devices/virtual/powercap",
    "/sys/firmware",
];

/// They hold settings of the whole machine.
pub const READ_ONLY_PATHS: [&str; 5] =
    ["/proc/bus", "/proc/fs", "/proc/irq", "/proc/sys", "/proc/sysrq-trigger"];

const REFUSED_CALLS: [&str; 20] = [
    // A namespace of users would give back every capability.
    "unshare",
    "setns",
    // Keyrings belong to no namespace.
    "add_key",
    "keyctl",
    "request_key",
    // What a ring does passes no filter.
    "io_uring_enter",
    "io_uring_register",
    "io_uring_setup",
    // These have the kernel run, or wait for, a user's code.
    "bpf",
    "perf_event_open",
    "userfaultfd",
    "uselib",
    "vm86",
    "vm86old",
    // These look at the host.
    "fanotify_init",
    "quotactl",
    "quotactl_fd",
    "sysfs",
    "syslog",
    "ustat",
];

/// An image may hold programs for any of these, and a call from one that is not listed kills.
const ARCHITECTURES: &[&str] = cfg_select! {
    target_arch = "x86_64" => &["SCMP_ARCH_X86_64", "SCMP_ARCH_X86", "SCMP_ARCH_X32"],
    target_arch = "aarch64" => &["SCMP_ARCH_AARCH64", "SCMP_ARCH_ARM"],
    _ => &[],
};

/// The filter on a container's system calls.
pub fn seccomp() -> Value {
    let refuse = |names: &[&str], error: i32, args: Value| json!({"names": names, "action": "SCMP_ACT_ERRNO", "errnoRet": error, "args": args});
    let flag = libc::CLONE_NEWUSER;
    let makes_users =
        json!([{"index": 0, "op": "SCMP_CMP_MASKED_EQ", "value": flag, "valueTwo": flag}]);
    json!({
        "defaultAction": "SCMP_ACT_ALLOW",
        "architectures": ARCHITECTURES,
        "syscalls": [
            refuse(&REFUSED_CALLS, libc::EPERM, json!([])),
            refuse(&["clone"], libc::EPERM, makes_users),
            // No filter can read its flags. On this answer the C library calls `clone`.
            refuse(&["clone3"], libc::ENOSYS, json!([])),
        ],
    })
}
