//! A disk that really fills: a small tmpfs, in a mount namespace of the test's.

use std::{env, fs, io, process::Command};

use tailbound_archive::Error;

use crate::{
    assert_every_second,
    rig::{EPOCH, Rig},
};

const INSIDE: &str = "TAILBOUND_TEST_IN_NAMESPACE";

#[test]
fn a_full_disk_loses_nothing_even_through_a_crash() {
    if env::var_os(INSIDE).is_none() {
        let mut again = Command::new("unshare");
        again.args(["--map-root-user", "--mount"]).arg(env::current_exe().unwrap()).arg("no_room");
        return assert!(again.env(INSIDE, "1").status().unwrap().success());
    }
    let mut rig = Rig::new(200, u64::MAX);
    let mut mount = Command::new("mount");
    mount.args(["-t", "tmpfs", "-o", "size=32m", "tmpfs"]).arg(rig.folder.path());
    assert!(mount.status().unwrap().success());
    rig.run(40);
    rig.writes = false;

    // With less left than the reserve it does not try. With a little more, it runs out halfway.
    let ballast = rig.folder.path().join("ballast");
    let mut file = fs::File::create(&ballast).unwrap();
    io::copy(&mut io::repeat(1), &mut file).unwrap_err();
    rig.run(20);
    assert!(matches!(rig.archive.write(&rig.history.checkpoint()), Err(Error::NoRoom(0))));
    file.set_len(file.metadata().unwrap().len() - (2 << 20)).unwrap();
    rig.run(400);
    assert!(matches!(rig.archive.write(&rig.history.checkpoint()), Err(Error::Failed(_))));
    assert_every_second(&rig, 100, EPOCH..rig.now);

    rig.restart();
    rig.run(1);
    assert_every_second(&rig, 100, EPOCH..rig.now);
    file.set_len(0).unwrap();
    rig.write();
    rig.run(1);
    rig.restart();
    assert_every_second(&rig, 100, EPOCH..rig.now - 1);
    assert!(
        Command::new("umount").arg("--lazy").arg(rig.folder.path()).status().unwrap().success()
    );
}
