use std::{path::Path, process::Command};

use super::*;

/// A host with one replica, and the ledger's entry for that.
struct Host {
    scratch: tempfile::TempDir,
    seals: Seals,
    volume: VolumeUse,
    names: Vec<String>,
}

impl Host {
    fn new() -> Self {
        let scratch = tempfile::tempdir().unwrap();
        let (moved_from, held, source, evidence) = Default::default();
        let id = "db.0.1".parse().unwrap();
        let volume = VolumeUse { id, must_exist: false, moved_from, held, source, evidence };
        Self { seals: Self::agent(scratch.path()), scratch, volume, names: vec!["data".into()] }
    }

    fn agent(scratch: &Path) -> Seals {
        Seals::new([scratch.join("missing"), scratch.join("other")])
    }

    fn with<T>(&self, work: impl FnOnce(Folder, &[String]) -> T) -> T {
        let replica = Replica(self.scratch.path().join("db"));
        work(self.seals.of(&self.volume.id, &replica), &self.names)
    }

    fn launch(&mut self) -> Result<(), String> {
        let launched = self.with(|folder, names| {
            let passed = folder.check(&self.volume, names)?;
            folder.replica.make(names, None)?;
            folder.adopt(passed)?;
            folder.begin_use(names)
        });
        self.volume.must_exist = true;
        launched.map_err(|it| it.to_string())
    }

    fn look(&self) {
        self.with(|folder, names| folder.watch(names, true)).unwrap();
    }

    fn stop(&self) {
        self.look();
        self.with(|folder, names| folder.end_use(names, true)).unwrap();
    }

    /// The ledger has heard all, and the next agent knows nothing else.
    fn reboot(&mut self) {
        if let Some((_, seal)) = self.seals.take_news().pop_first() {
            self.volume.evidence.seal = Some(seal.into());
        }
        self.seals = Self::agent(self.scratch.path());
    }

    /// Also waits for the files' clock to tick.
    fn run(&self, script: &str) {
        let now = || tempfile::tempfile_in(&self.scratch)?.metadata()?.modified();
        let before = now().unwrap();
        while now().unwrap() == before {}
        let status = Command::new("sh").args(["-ec", script]).current_dir(&self.scratch).status();
        assert!(status.unwrap().success(), "{script}");
    }

    /// With a snapshot of its folder in `then`, from before its last write.
    fn running() -> Self {
        let mut host = Self::new();
        host.launch().unwrap();
        host.run("mkdir db/data/table; echo 1 | tee db/data/table/a > db/data/b");
        host.look();
        host.run("cp -a db then");
        host.run("echo 2 > db/data/table/a");
        host.look();
        host
    }
}

const LOSSES: [&str; 6] = [
    "rm -r db/data/*",
    "rm -r db/data/*; touch -r then/data db/data",
    "mv db/data away; mkdir db/data",
    "rm -r db/data",
    "cp -aT then db",
    "mv db away; mv then db",
];

/// Asserts that the replica waits, also after another reboot, and that one word is good for one start.
fn assert_waits(mut host: Host, loss: &str) {
    host.run(loss);
    for _reboot in 0..2 {
        let refusal = host.launch().expect_err(loss);
        assert!(refusal.contains("`tailbound volume accept db --replica 0`"), "{refusal}");
        host.reboot();
    }
    host.volume.evidence.accepted = Some(Version { epoch: 0, index: 9 });
    host.launch().unwrap();
    host.stop();
    host.run("touch db/data/stranger");
    host.launch().expect_err(loss);
}

#[test]
fn any_loss_after_a_stop_waits_for_an_operator() {
    let partial = ["rm db/data/table/a", ": > db/data/b", "cp -a then/data/table/a db/data/table/"];
    for loss in LOSSES.into_iter().chain(partial) {
        let mut host = Host::running();
        host.stop();
        host.reboot();
        assert_waits(host, loss);
    }
}

#[test]
fn a_folder_that_cannot_be_listed_hides_no_loss_beside_it() {
    let deep = "mkdir -p db/data/$(for n in $(seq 22); do printf %0200d/ 0; done)";
    for hiding in ["mkdir -m 0 db/data/work", deep] {
        let mut host = Host::running();
        host.run(hiding);
        host.stop();
        host.launch().unwrap();
        host.stop();
        host.run("rm db/data/b");
        assert!(host.launch().unwrap_err().contains("files have changed"));
        host.run("chmod -R u+rwx db; rm -r db");
    }
}

#[test]
fn a_volume_that_its_task_emptied_before_it_ended_passes_and_a_later_or_older_loss_does_not() {
    let empty = "rm -r db/data/*";
    for (before, after, starts) in [
        (empty, ":", true),
        (":", empty, false),
        ("rm -r db/data/*; touch db/data/x", empty, false),
        ("mv db/data away; mkdir db/data", ":", false),
        ("cp -a then/.seal db; rm -r db/data/*", ":", false),
    ] {
        let mut host = Host::running();
        host.reboot();
        host.run(&format!("{before}; touch ended"));
        let ended = host.scratch.path().join("ended").metadata().unwrap().modified().unwrap();
        let ended = ended.duration_since(std::time::UNIX_EPOCH).unwrap().as_nanos() as u64;
        host.run(after);
        host.with(|folder, names| folder.note_emptying(names, ended)).unwrap();
        assert_eq!(host.launch().is_ok(), starts, "{before}, {after}");
    }
}

#[test]
fn a_loss_or_a_clone_after_a_crash_waits_for_an_operator() {
    for loss in LOSSES.into_iter().chain(["mv db away; cp -a away db", "rm db/.seal"]) {
        let mut host = Host::running();
        host.reboot();
        assert_waits(host, loss);
    }
}

/// Puts the folder of `other` in place of the host's own, which goes to `away`.
fn swap(host: &Host, other: &Host) {
    host.run(&format!("mv db away; mv {}/db db", other.scratch.path().display()));
}

impl Host {
    /// Another replica, or another folder of this one, whose seal is ahead.
    fn ahead(id: &str) -> Self {
        let mut host = Self::new();
        host.volume.id = id.parse().unwrap();
        host.launch().unwrap();
        host.run("echo other > db/data/b");
        (0..9).for_each(|_| host.look());
        host
    }

    /// Leaves its seals as release 0.6 would have.
    fn unname(&mut self) {
        self.reboot();
        let seal = Seal { folder: None, ..self.with(|folder, _| folder.stored()).unwrap() };
        fs::write(self.scratch.path().join("db/.seal"), tailbound_codec::encode(&seal)).unwrap();
        self.volume.evidence.seal = Some(seal.into());
    }
}

#[test]
fn another_folder_does_not_vouch_for_itself_whichever_release_sealed_it() {
    for id in ["db.1.1", "other.0.1", "db.0.2"] {
        for (is_stopped, is_named) in [(true, true), (true, false), (false, true), (false, false)] {
            let mut hosts = [Host::running(), Host::ahead(id)];
            for host in &mut hosts {
                if is_stopped {
                    host.stop();
                }
                if is_named { host.reboot() } else { host.unname() }
            }
            let [mut host, other] = hosts;
            swap(&host, &other);
            assert!(host.launch().unwrap_err().contains("is another folder's"));
            host.with(|folder, _| folder.check_source(&host.volume.evidence)).unwrap_err();
            let unverified = VolumeUse { source: Some(Source::Unverified), ..host.volume.clone() };
            let is_taken = host.with(|folder, names| folder.take_copy(&unverified, names).is_ok());
            assert_eq!(is_taken, is_named && id == "db.0.2");
            host.run("mv db other; mv away db");
            assert_eq!(host.launch(), Ok(()));
            host.stop();
            assert_waits(host, "rm -r db; mv other db");
        }
    }
}

#[test]
fn a_name_is_enough_and_is_not_reported_and_only_an_acceptance_overrides_it() {
    for (id, is_waived) in [("db.1.1", false), ("other.0.1", false), ("db.0.2", true)] {
        let mut host = Host::running();
        swap(&host, &Host::ahead(id));
        host.seals = Host::agent(host.scratch.path());
        host.with(|folder, _| host.seals.tell_again(folder.id, folder.replica));
        assert_eq!(host.seals.take_news().len(), 0);
        host.launch().unwrap_err();
        host.volume.source = Some(Source::Unverified);
        let takes = |host: &Host| host.with(|it, names| it.take_copy(&host.volume, names).is_ok());
        assert_eq!(takes(&host), is_waived);
        host.volume.evidence.accepted = Some(Version { epoch: 0, index: 9 });
        assert!(takes(&host));
    }
}

#[test]
fn a_seal_without_a_name_starts_its_own_replica_though_it_is_ahead_and_is_then_named() {
    let mut host = Host::running();
    host.unname();
    let heard = host.volume.evidence.clone();
    host.launch().unwrap();
    host.unname();
    host.volume.evidence = heard;
    host.launch().unwrap();
    assert_eq!(host.with(|folder, _| folder.stored()).unwrap().folder, Some(host.volume.id));
}

#[test]
fn a_plain_stop_or_crash_needs_no_operator_nor_does_an_exact_copy_after_a_stop() {
    let mut host = Host::running();
    for (is_stopped, change) in [
        (false, "rm db/data/b"),
        (true, "true"),
        (true, "mv db away; cp -a away db; rm db/.seal; mkdir db/data/lost+found"),
    ] {
        if is_stopped {
            host.stop();
        }
        host.reboot();
        host.run(change);
        assert_eq!(host.launch(), Ok(()), "{change}");
    }
}

#[test]
fn an_agent_that_the_servers_have_not_heard_knows_its_own_last_seal() {
    let mut host = Host::running();
    host.stop();
    host.launch().unwrap();
    host.stop();
    host.run("cp -aT then db");
    assert!(host.launch().unwrap_err().contains("is an earlier copy"));
}

#[test]
fn a_spool_that_its_task_has_drained_may_be_empty_after_a_crash() {
    let mut host = Host::running();
    for change in ["rm -r db/data/*", "touch db/data/mail"] {
        host.run(change);
        host.look();
    }
    host.run("rm db/data/mail");
    host.reboot();
    host.launch().unwrap();
}

#[test]
fn a_replica_starts_again_on_a_disk_that_takes_no_new_file() {
    let mut host = Host::running();
    host.run("mkdir db/.seal.new");
    host.stop();
    host.launch().unwrap();
    host.run("echo 3 > db/data/b");
    host.reboot();
    host.launch().unwrap();
}

#[test]
fn a_volume_that_the_job_names_again_is_checked_and_a_new_one_is_made() {
    let mut host = Host::running();
    host.stop();
    host.names = vec!["new".into()];
    host.launch().unwrap();
    host.stop();
    host.run("rm db/data/b");
    host.with(|folder, _| folder.check_source(&Evidence::default())).unwrap_err();
    host.names.push("data".into());
    host.launch().unwrap_err();
}

#[test]
fn a_volume_of_a_release_without_notes_is_used_and_from_then_on_missed() {
    let (mut host, tests) = (Host::new(), Path::new(env!("CARGO_MANIFEST_DIR")).join("tests"));
    host.run(&format!("cp -r '{}/format-2/volumes/db.0.1799324649351' db", tests.display()));
    (host.volume.must_exist, host.names) = (true, vec!["data".into(), "gone".into()]);
    host.launch().unwrap_err();
    host.names.pop();
    host.launch().unwrap();
    host.run("grep -q precious db/data/rows; rm db/data/rows");
    host.launch().unwrap_err();
}

#[test]
fn the_notes_and_waits_of_an_earlier_release_hold_until_the_next_seal() {
    let counted = r#"echo '{"folder":[5,null],"volume":[7,null],"own_disk":false,"left":{"entries":1,"bytes":2}}' > db/.made/data"#;
    for (left, may_start) in [
        ("echo new > db/data/b; touch db/.made/data.left", true),
        ("rm -r db/data/*", true),
        ("rm -r db/data/*; touch db/.made/data.left", false),
        (&format!("rm -r db/data/*; {counted}"), false),
        ("touch db/.made/gone; mkdir missing; touch missing/db.0.1", false),
    ] {
        // That release has had it since this one, as after a failed upgrade.
        let mut host = Host::running();
        host.stop();
        host.reboot();
        host.run(&format!("mkdir db/.made; touch db/.made/data; {left}"));
        assert_eq!(host.launch().is_ok(), may_start, "{left}");
        host.volume.evidence.accepted = Some(Version { epoch: 0, index: 9 });
        host.launch().unwrap();
        host.run("test ! -e db/.made -a ! -e missing/db.0.1");
    }
}
