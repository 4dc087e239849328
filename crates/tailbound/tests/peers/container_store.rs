//! What others do to podman's store while tasks use it. These need root, podman, runc and Perl.

use std::{fs, os::unix::fs::PermissionsExt, process::Command};

use rustix::thread::{UnshareFlags, unshare_unsafe};

use crate::{
    common::{self, cli, eventually, small_config},
    confinement::perl_image,
    containers::{run, support::*},
};

/// Where [`with_own_store`] keeps the store, and a test its own files.
const OWN: &str = "/run/containers";

fn shell(script: &str) -> String {
    String::from_utf8(run(Command::new("sh").args(["-ec", script]))).unwrap()
}

/// Runs `test` with an empty store, and podman's state and locks, that no other test sees.
fn with_own_store(test: impl Future<Output = ()>) {
    // SAFETY: only the mount namespace is unshared, not the table of descriptors.
    unsafe { unshare_unsafe(UnshareFlags::NEWNS) }.unwrap();
    shell(&format!(
        "mount --make-rslave /
         for folder in /var/lib/containers {OWN} /run/libpod /dev/shm; do
             mkdir -p $folder; mount -t tmpfs tmpfs $folder
         done"
    ));
    let store = shell("podman info --format={{.Store.GraphRoot}}");
    assert!(store.starts_with("/var/lib/containers/"), "the store in {store} is shared");
    assert_eq!(shell("podman images --quiet; podman ps --all --quiet"), "");
    // Only threads that start from here on are in the namespace.
    tokio::runtime::Runtime::new().unwrap().block_on(test);
}

fn job(image: &str, script: &str) -> String {
    format!(
        "name = 'it'\nclass = 'reserved'\ncpu = 0.1\nimage = '{image}'\n\
         command = ['perl', '-le', '$| = 1; {script}; print q(up); sleep 600']"
    )
}

#[test]
fn no_prune_or_removal_of_all_takes_the_files_of_a_running_task() {
    with_own_store(async {
        let cluster = common::start(small_config(1)).await;
        let image = perl_image(|root| {
            fs::create_dir(root.join("srv")).unwrap();
            fs::set_permissions(root.join("srv"), fs::Permissions::from_mode(0o777)).unwrap();
            fs::write(root.join("srv/given"), "given\n").unwrap();
        });
        let script = "open F, q(>/srv/written); print F q(written); close F";
        common::submit(&cluster, &job(&image.0, script)).await;
        logs_with(&cluster, "it", "up").await;
        ready_task(&cluster, "it").await;
        for prune in [
            "rm --all",
            "pod rm --all",
            "container prune",
            "pod prune",
            "image prune -a",
            "system prune -a --volumes",
        ] {
            shell(&format!("podman {prune} --force"));
            let mut read = cluster.command();
            read.args(["exec", "it", "--", "perl", "-pe1", "/srv/given", "/srv/written"]);
            assert_eq!(cli::run(read, "", "").out, "given\nwritten\n", "after {prune}");
        }
        cluster.stop().unwrap();
        assert_eq!(shell("podman ps --all --external --quiet; podman pod ps --quiet"), "");
    });
}

#[test]
fn a_task_whose_files_were_deleted_by_name_does_not_succeed() {
    with_own_store(async {
        let (cluster, image) = (common::start(small_config(1)).await, perl_image(|_| ()));
        let script = "$| = 1; print q(up); select undef, undef, undef, 0.05 until -e q(/task/go)";
        let command = format!("command = ['perl', '-le', '{script}']");
        common::submit(
            &cluster,
            &format!("name = 'it'\ntasks = 1\nimage = '{}'\n{command}", image.0),
        )
        .await;
        logs_with(&cluster, "it", "up").await;
        let first = task_where(&cluster, "it", |it| it.pid.is_some()).await;
        shell("podman rm --force $(podman ps --all --external --quiet)");
        fs::write(work_folder(&first).join("go"), "").unwrap();
        task_where(&cluster, "it", |it| it.pid.is_some() && it.pid != first.pid).await;
    });
}

#[test]
fn strays_are_removed_though_podman_cannot_list_the_half_deleted_ones() {
    with_own_store(async {
        // As podman behaves while another container is being removed, and a `hidden` one is half deleted.
        let stand_in = format!(
            r#"#!/bin/sh
            case "$*" in
                ps*--external*) echo 'Error: container not known' >&2; exit 125;;
                ps*) {OWN}/podman "$@" | grep -vxFf {OWN}/hidden; exit 0;;
                rm*) if rm {OWN}/refuse; then exit 125; fi;;
            esac
            exec {OWN}/podman "$@""#
        );
        fs::write(format!("{OWN}/stand-in"), stand_in).unwrap();
        shell(&format!(
            "podman=$(command -v podman); cd {OWN}; touch podman hidden; chmod +x stand-in
             mount --bind $podman podman; mount --bind stand-in $podman"
        ));
        let names = || shell(&format!("{OWN}/podman ps --all --external --format={{{{.Names}}}}"));
        let (mut cluster, image) = (common::start(small_config(1)).await, perl_image(|_| ()));
        common::submit(&cluster, &job(&image.0, "")).await;
        logs_with(&cluster, "it", "up").await;
        let (name, refuse) = (names(), format!("{OWN}/refuse"));
        fs::write(format!("{OWN}/hidden"), &name).unwrap();
        fs::write(&refuse, "").unwrap();
        cluster.client().stop("it").await.unwrap();
        eventually("its removal to fail", async || (!fs::exists(&refuse).unwrap()).then_some(()))
            .await;
        cluster.kill("host-1").unwrap();
        shell(&format!("podman create --network=host --name {}000 {} perl", name.trim(), image.0));
        assert_eq!(names().lines().count(), 2);
        cluster.restart("host-1").unwrap();
        eventually("both to be removed", async || names().is_empty().then_some(())).await;
    });
}
