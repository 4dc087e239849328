//! What others do to podman's store while tasks use it. These need root, podman, runc and Perl.

use std::{
    fs,
    io::{Read, Write},
    net::{TcpListener, TcpStream},
    os::unix::fs::PermissionsExt,
    process::Command,
    thread,
    time::Duration,
};

use rustix::thread::{UnshareFlags, unshare_unsafe};
use tailbound_client::api::Task;
use tailbound_model::TaskState;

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

/// Serves the folder `OWN/registry` as a registry with no TLS, and returns its address.
fn registry() -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap().to_string();
    shell(&format!(
        "mount -t tmpfs tmpfs /etc/containers/registries.conf.d
         printf '[[registry]]\\nlocation=\"{address}\"\\ninsecure=true\\n' >/etc/containers/registries.conf.d/a.conf"
    ));
    let answer = |mut link: TcpStream| {
        let mut head = [0; 4096];
        let length = link.read(&mut head)?;
        let head = String::from_utf8_lossy(&head[..length]);
        let name = head
            .strip_prefix("GET ")
            .and_then(|it| it.split(' ').next()?.rsplit(['/', ':']).next());
        let Some(name) = name else { return Ok(()) };
        let body = fs::read(format!("{OWN}/registry/{name}")).unwrap_or_default();
        let kind = "application/vnd.oci.image.manifest.v1+json";
        let fields = format!("Content-Type: {kind}\r\nContent-Length: {}", body.len());
        write!(link, "HTTP/1.1 200 OK\r\n{fields}\r\nConnection: close\r\n\r\n")?;
        body.chunks(1 << 20).try_for_each(|chunk| {
            thread::sleep(Duration::from_millis(10));
            link.write_all(chunk)
        })
    };
    thread::spawn(move || {
        listener.incoming().flatten().for_each(|link| drop(thread::spawn(move || answer(link))))
    });
    address
}

/// Gives that registry an image of BusyBox and so many MiB of zeros, under that number as its tag.
fn publish(mebibytes: u32) {
    shell(&format!(
        r#"mkdir -p {OWN}/registry/root; cd {OWN}/registry
        cp /bin/busybox root/true; truncate -s {mebibytes}M root/zeros; tar -cf layer -C root .
        keep() {{ sum=$(sha256sum <$1 | cut -c-64); mv $1 $sum; echo '"digest": "sha256:'$sum'", "size":' $(stat -c %s $sum); }}
        echo '{{"os": "linux", "architecture": "'$(podman info --format={{{{.Host.Arch}}}})'", "config": {{}},
            "rootfs": {{"type": "layers", "diff_ids": ["sha256:'$(sha256sum <layer | cut -c-64)'"]}}}}' >config
        kind=application/vnd.oci.image
        echo '{{"schemaVersion": 2, "config": {{"mediaType": "'$kind'.config.v1+json",' $(keep config)'}},
            "layers": [{{"mediaType": "'$kind'.layer.v1.tar",' $(keep layer)'}}]}}' >{mebibytes}"#
    ));
}

#[test]
fn a_pull_that_does_not_fit_ends_before_the_disk_is_full_and_leaves_nothing() {
    with_own_store(async {
        shell(
            "mount -o remount,size=300M /var/lib/containers; mkdir /var/lib/containers/downloads
             mount --bind /var/lib/containers/downloads /var/tmp",
        );
        let free = || {
            let disk = rustix::fs::statvfs("/var/lib/containers").unwrap();
            (disk.f_bavail * disk.f_frsize) >> 20
        };
        let (cluster, registry) = (common::start(small_config(1)).await, registry());
        for (mebibytes, fits) in [(400, false), (20, true)] {
            publish(mebibytes);
            let name = format!("of-{mebibytes}");
            let job = format!(
                "name = '{name}'\ntasks = 1\nretries = 0\ncommand = ['/true']\nimage = '{registry}/it:{mebibytes}'"
            );
            common::submit(&cluster, &job).await;
            let is_over = |it: &Task| matches!(it.state, TaskState::Succeeded | TaskState::Failed);
            let ended = task_where(&cluster, &name, is_over).await;
            let reason = ended.reason.unwrap_or_default();
            assert_eq!(ended.state == TaskState::Succeeded, fits, "{reason}");
            assert!(fits || reason.contains("the host's disk has no room for it"), "{reason}");
            eventually("the room to return", async || (free() > 270).then_some(())).await;
        }
    });
}
