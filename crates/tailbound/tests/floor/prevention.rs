//! Before any request is late, a writer's data is written back as it is made.

use std::{fs::Permissions, os::unix::fs::PermissionsExt};

use tailbound_isolation::{DirtyFiles, Writes};

use super::*;

/// A cluster with one service under load, and the service's process.
async fn serving(kind: &str, target: &str) -> (Cluster, u32, Client) {
    let cluster = common::start(common::small_config(1)).await;
    let service = SERVICE.replace(r#""cpu""#, &format!("{kind:?}")).replace("300 ms", target);
    common::submit(&cluster, &service).await;
    let task = common::ready_tasks(&cluster, "shop", 1).await.remove(0);
    let address = task.address.unwrap().parse().unwrap();
    (cluster, task.pid.unwrap(), Client::start(Plan::steady(50.0, Vec::new()), vec![address]))
}

async fn run(cluster: &Cluster, name: &str, script: &str) {
    let job = format!("name = {name:?}\ntasks = 1\ncpu = 0.01\ncommand = ['sh', '-c', {script:?}]");
    common::submit(cluster, &job).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_writer_that_never_syncs_leaves_little_dirty_data_even_outside_its_folder() {
    if !Writes::can_be_paced() {
        return eprintln!("skipped: paced writeback needs root and Linux 6.5");
    }
    let _first_call = FirstCall::take();
    let (cluster, _, _load) = serving("fsync", "300 ms").await;
    let folder = tempfile::tempdir_in("/var/tmp").unwrap();
    fs::set_permissions(&folder, Permissions::from_mode(0o777)).unwrap();
    // Each round writes one large file and many small ones, and waits to be looked at.
    let script = format!(
        "cd {}; while :; do head -c 32m /dev/zero >large; split -b 1m large; touch done
         while [ -e done ]; do sleep 0.01; done; rm ./*; done",
        folder.path().display()
    );
    run(&cluster, "writer", &script).await;

    // The first rounds may come before the service is seen to wait for the disk.
    let done = folder.path().join("done");
    let mut clean_rounds = 0;
    let stays_clean = async || {
        common::eventually("a round", async || done.exists().then_some(())).await;
        clean_rounds = if dirty_bytes(folder.path()) < 24 << 20 { clean_rounds + 1 } else { 0 };
        fs::remove_file(&done).unwrap();
        (clean_rounds == 3).then_some(())
    };
    common::eventually("three rounds that leave little dirty data", stays_clean).await;
}

/// A write of its own to each file tells this process the file's handle.
fn dirty_bytes(folder: &Path) -> u64 {
    let (mut writes, mut files) = (Writes::open().unwrap(), DirtyFiles::default());
    writes.watch_disks();
    for entry in fs::read_dir(folder).unwrap() {
        let mut file = fs::File::options().append(true).open(entry.unwrap().path()).unwrap();
        std::io::Write::write_all(&mut file, b"\n").unwrap();
        let mut seen = std::iter::repeat_with(|| writes.take(STRETCH)).flatten();
        files.add(seen.find(|(pid, _)| *pid == std::process::id()).unwrap().1);
    }
    files.count(u64::MAX)
}
