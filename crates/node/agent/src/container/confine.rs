//! The parts of the kernel that a container does not reach.
//!
//! Its user has no capability, so the kernel itself refuses whatever needs one. These lists cover the
//! rest. It may make only the system calls that are listed, so one that a later kernel adds is refused.

use std::io;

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

/// The calls that ordinary programs make, on any architecture. Podman's and Docker's default filters allow
/// much the same. `socket`, `socketpair` and `clone` have rules of their own.
const ALLOWED_CALLS: &str = include_str!("allowed-calls.txt");

/// The other families are drivers that few use, and the sockets to the hypervisor.
const SOCKET_FAMILIES: [i32; 4] = [libc::AF_UNIX, libc::AF_INET, libc::AF_INET6, libc::AF_NETLINK];

/// These fail with `EPERM`, which programs expect of them. Any other call seems not to exist, so that a
/// program falls back on an older one.
const REFUSED_CALLS: &[&str] = &[
    // These need a capability.
    "chroot",
    "clock_settime",
    "mount",
    "pivot_root",
    "sethostname",
    "settimeofday",
    "umount2",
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
    let allow = |names: &[&str], args: Value| json!({"names": names, "action": "SCMP_ACT_ALLOW", "args": args});
    let makes_users = |is: i32| json!([{"index": 0, "op": "SCMP_CMP_MASKED_EQ", "value": libc::CLONE_NEWUSER, "valueTwo": is}]);
    let refuse = |names: &[&str], args: Value| json!({"names": names, "action": "SCMP_ACT_ERRNO", "errnoRet": libc::EPERM, "args": args});
    let sockets = SOCKET_FAMILIES.map(|family| {
        allow(
            &["socket", "socketpair"],
            json!([{"index": 0, "op": "SCMP_CMP_EQ", "value": family}]),
        )
    });
    let others = [
        allow(&Vec::from_iter(ALLOWED_CALLS.split_whitespace()), json!([])),
        refuse(REFUSED_CALLS, json!([])),
        // No filter can read the flags of `clone3`, so it is not listed, and the C library calls this.
        allow(&["clone"], makes_users(0)),
        refuse(&["clone"], makes_users(libc::CLONE_NEWUSER)),
    ];
    json!({
        "defaultAction": "SCMP_ACT_ERRNO",
        "defaultErrnoRet": libc::ENOSYS,
        "architectures": ARCHITECTURES,
        "syscalls": Vec::from_iter(others.into_iter().chain(sockets)),
    })
}

/// Keeps this process and its descendants from making sockets with 32-bit x86's `socketcall`, whose
/// arguments no filter can read. It is safe between `fork` and `exec`.
///
/// [`seccomp`] cannot say this, since runc turns each rule that allows `socket` into one that allows that too.
pub fn refuse_hidden_families() -> io::Result<()> {
    const I386: u32 = 0x4000_0003;
    const SOCKETCALL: u32 = 102;
    const SOCKET: u32 = 1;
    const SOCKETPAIR: u32 = 8;
    let step = |code: u32, k, jt, jf| libc::sock_filter { code: code as u16, jt, jf, k };
    let load = |at: usize| step(libc::BPF_LD | libc::BPF_W | libc::BPF_ABS, at as u32, 0, 0);
    let skip = |value, if_so, if_not| step(libc::BPF_JMP | libc::BPF_JEQ, value, if_so, if_not);
    let mut steps = [
        load(std::mem::offset_of!(libc::seccomp_data, arch)),
        skip(I386, 0, 6),
        load(std::mem::offset_of!(libc::seccomp_data, nr)),
        skip(SOCKETCALL, 0, 4),
        load(std::mem::offset_of!(libc::seccomp_data, args)),
        skip(SOCKET, 1, 0),
        skip(SOCKETPAIR, 0, 1),
        step(libc::BPF_RET, libc::SECCOMP_RET_ERRNO | libc::ENOSYS as u32, 0, 0),
        step(libc::BPF_RET, libc::SECCOMP_RET_ALLOW, 0, 0),
    ];
    let program = libc::sock_fprog { len: steps.len() as u16, filter: steps.as_mut_ptr() };
    // Else older kernels would slow the program down, to guard it against speculation.
    let flags = libc::SECCOMP_FILTER_FLAG_SPEC_ALLOW;
    // SAFETY: the kernel copies the program, which outlives the call.
    match unsafe {
        libc::syscall(libc::SYS_seccomp, libc::SECCOMP_SET_MODE_FILTER, flags, &program)
    } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}
