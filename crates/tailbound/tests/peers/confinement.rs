//! What a task may not reach on its host. These need root, podman, runc and Perl.

use std::{fs, path::Path, process::Command};

use tailbound_devcluster::Cluster;

use crate::{
    common::{self, small_config},
    containers::{Image, install, run, support::*},
};

/// An image of this machine's Perl, and of what `add` puts in its root.
pub fn perl_image(add: impl FnOnce(&Path)) -> Image {
    let scratch = Scratch::new();
    let root = scratch.path("root");
    install("/usr/bin/perl", &root, "bin/perl");
    add(&root);
    Image::import(&root, &[])
}

/// The line that a batch job prints, which runs `script` in Perl.
async fn perl(cluster: &Cluster, name: &str, fields: &str, script: &str) -> String {
    let command = format!("command = ['perl', '-le', '''{script}''']");
    common::submit(cluster, &format!("name = '{name}'\ntasks = 1\n{command}\n{fields}")).await;
    logs_with(cluster, name, "\n").await.trim_end().to_owned()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_device_node_in_an_image_opens_nothing() {
    let cluster = common::start(small_config(1)).await;
    // All three lead to /dev/zero, which is as good as a disk and harms nothing.
    let image = perl_image(|root| {
        for folder in ["data", "dev"] {
            fs::create_dir(root.join(folder)).unwrap();
        }
        for place in ["disk", "data/disk", "dev/disk"] {
            run(Command::new("mknod").arg("-m666").arg(root.join(place)).args(["c", "1", "5"]));
        }
    });
    let script = "print join q( ), grep { open my $f, q(+<), $_ } \
                  qw(/disk /data/disk /dev/disk /proc/self/root/disk /dev/zero)";
    let opened = perl(&cluster, "peek", &format!("image = '{}'", image.0), script).await;
    assert_eq!(opened, "/dev/zero");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_container_is_kept_from_the_kernels_risky_parts_and_can_still_fork() {
    let (cluster, image) = (common::start(small_config(1)).await, perl_image(|_| ()));
    let new_user = libc::CLONE_NEWUSER;
    let calls = [
        (libc::SYS_clone, format!("{}, 0, 0, 0, 0", new_user | libc::CLONE_FS), libc::EPERM),
        (libc::SYS_clone3, "0, 0".into(), libc::ENOSYS),
        (libc::SYS_keyctl, "0, -3, 0".into(), libc::EPERM),
        (libc::SYS_io_uring_setup, "0, 0".into(), libc::EPERM),
        (libc::SYS_unshare, new_user.to_string(), libc::EPERM),
        (libc::SYS_socket, format!("{}, 1, 0", libc::AF_UNIX), 0),
        (libc::SYS_socket, format!("{}, 1, 0", libc::AF_INET), 0),
        (libc::SYS_socket, format!("{}, 3, 0", libc::AF_PACKET), libc::ENOSYS),
        (libc::SYS_socketpair, format!("{}, 1, 0, $pair = q(x) x 8", libc::AF_UNIX), 0),
        (
            libc::SYS_socketpair,
            format!("{}, 1, 0, $pair = q(x) x 8", libc::AF_PACKET),
            libc::ENOSYS,
        ),
        // With no filter, this has another error.
        (libc::SYS_fsopen, "0, 0".into(), libc::ENOSYS),
    ];
    let tries = calls.iter().map(|(call, arguments, _)| format!("e(syscall({call}, {arguments}))"));
    let script = format!(
        "sub e {{ $_[0] < 0 ? $! + 0 : 0 }} \
         print join q( ), {}, system(qw(perl -e0)), (-c q(/proc/keys) ? q(hidden) : q(shown))",
        tries.collect::<Vec<_>>().join(", ")
    );
    let errors = calls.map(|(.., error)| error.to_string()).join(" ");
    let answers = perl(&cluster, "calls", &format!("image = '{}'", image.0), &script).await;
    assert_eq!(answers, format!("{errors} 0 hidden"));
}

#[cfg(target_arch = "x86_64")]
#[tokio::test(flavor = "multi_thread")]
async fn a_container_makes_no_socket_through_the_call_that_hides_its_family() {
    // The errors of `socketcall` for `socket`, `socketpair` and `listen`, and of the 32-bit `socket`.
    const PROGRAM: &str = r#"
        #include <stdio.h>
        static unsigned words[4] = {200, 1, 0};
        static int error(int call, long first, long second) {
            __asm__ volatile("int $0x80" : "+a"(call) : "b"(first), "c"(second), "d"(0)
                             : "memory", "r8", "r9", "r10", "r11");
            return call < 0 ? -call : 0;
        }
        int main(void) {
            long at = (long)words;
            printf("%d %d %d %d\n", error(102, 1, at), error(102, 8, at), error(102, 4, at), error(359, 2, 1));
        }"#;
    let cluster = common::start(small_config(1)).await;
    let image = perl_image(|root| {
        fs::write(root.join("ask.c"), PROGRAM).unwrap();
        run(Command::new("cc").args(["-static", "-no-pie", "-oask", "ask.c"]).current_dir(root));
    });
    let job = format!("name = 'it'\nimage = '{}'", image.0);
    common::submit(
        &cluster,
        &format!("{job}\ncommand = ['perl', '-e', 'system q(/ask); sleep 600']"),
    )
    .await;
    let expected = format!("{0} {0} {1} 0\n", libc::ENOSYS, libc::EBADF);
    assert_eq!(logs_with(&cluster, "it", "\n").await, expected);
    ready_task(&cluster, "it").await;
    assert_eq!(run(cluster.command().args(["exec", "it", "--", "/ask"])), expected.as_bytes());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_job_and_an_exec_in_it_see_only_that_jobs_arguments() {
    let cluster = common::start(small_config(1)).await;
    let look = "@seen = map { open my $f, $_; <$f> =~ /word-([a-z]+)/ } glob q(/proc/[0-9]*/cmdline); \
                print qq(@seen)";
    for name in ["first", "second"] {
        let command = format!("['perl', '-le', '$| = 1; {look}; sleep 600', 'word-{name}']");
        common::submit(&cluster, &format!("name = '{name}'\ncommand = {command}")).await;
        assert_eq!(logs_with(&cluster, name, "\n").await.trim_end(), name);
        ready_task(&cluster, name).await;
    }
    assert_eq!(run(cluster.command().args(["exec", "first", "--", "perl", "-e", look])), b"first");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_start_that_fails_shows_no_secret_of_its_command_or_its_path() {
    let (cluster, image) = (common::start(small_config(1)).await, perl_image(|_| ()));
    let secret = tailbound_model::Secret::new("hunter\"2\\x");
    cluster.client().set_secret("pw", secret).await.unwrap();
    let command = "command = ['app --password ${secret.PW}']";
    for (name, fields) in [
        ("bare", command.to_owned()),
        ("path", "command = ['app']\nenv = { PATH = '/${secret.PW}' }".to_owned()),
        ("image", format!("{command}\nimage = '{}'", image.0)),
    ] {
        common::submit(&cluster, &format!("name = '{name}'\nsecrets = {{ PW = 'pw' }}\n{fields}"))
            .await;
        let is_told = |it: &String| it.contains("[secret]") || it.contains("hunter");
        let task = task_where(&cluster, name, |it| it.reason.as_ref().is_some_and(is_told)).await;
        assert!(!task.reason.unwrap().contains("hunter"), "{name}");
    }
    assert!(!logs_with(&cluster, "image", "--password").await.contains("hunter"));
}

#[tokio::test]
async fn a_job_reads_no_key_of_its_agent_or_of_another_job() {
    let (add_key, keyctl) = (libc::SYS_add_key, libc::SYS_keyctl);
    let session = libc::KEY_SPEC_SESSION_KEYRING;
    // SAFETY: the strings outlive the calls. The keyring is this thread's, which starts the cluster.
    let roots = unsafe {
        libc::syscall(keyctl, libc::KEYCTL_JOIN_SESSION_KEYRING, 0usize);
        libc::syscall(add_key, c"user".as_ptr(), c"roots".as_ptr(), c"x".as_ptr(), 1usize, session)
    };
    assert!(roots > 0);
    let cluster = common::start(small_config(1)).await;
    for name in ["first", "second"] {
        let script = format!(
            "($kind, $own) = qw(user {name}); syscall({add_key}, $kind, $own, $own, 1, {session}); \
             @names = qw(roots first second); \
             print join q( ), grep {{ syscall({keyctl}, {}, {session}, $kind, $_, 0) > 0 }} @names",
            libc::KEYCTL_SEARCH
        );
        assert_eq!(perl(&cluster, name, "", &script).await, name);
    }
}
