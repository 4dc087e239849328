//! Keeps on the disk the measurements that a server lacks, for the agent's next start to send.
//!
//! Beside them is the fleet's time, by which the next start dates its own until it hears a server.

use std::{fs, io, path::PathBuf, time::Duration};

use tailbound_guard::Stash;
use tailbound_hierarchy::{self as hierarchy, Bundle, FleetTime, Unsent, Uplink};
use tailbound_model::Incarnation;

use crate::folder;

/// How long an agent that stops waits for its disk.
const STUCK: Duration = Duration::from_secs(2);
pub const BOOT_ID: &str = "/proc/sys/kernel/random/boot_id";

impl folder::Kept for (Option<Vec<u8>>, FleetTime) {
    const EARLIER: folder::Earlier = folder::Earlier::Clock;
}

/// A cheap handle on this start's file.
#[derive(Clone)]
pub struct Spool(hierarchy::Spool);

impl Spool {
    /// See [`hierarchy::Spool::start`].
    pub fn start(
        folder: PathBuf,
        uplink: Uplink,
        stashed: Option<(Incarnation, Vec<Unsent>)>,
    ) -> io::Result<Self> {
        let (clock_path, boot) = (folder.with_file_name("clock"), fs::read(BOOT_ID).ok());
        let kept = folder::load::<(Option<Vec<u8>>, FleetTime)>(&clock_path).ok();
        // It counts from a boot.
        let mut time = kept.filter(|(of, _)| *of == boot).map(|(_, time)| time);
        time.into_iter().for_each(|time| uplink.resume_clock(time));
        let source = uplink.clone();
        let keep_time = move || {
            if let Some(present) = source.learned_clock()
                && time != Some(present)
                && folder::store(&clock_path, &(&boot, present)).is_ok()
            {
                time = Some(present);
            }
        };
        hierarchy::Spool::start(folder, uplink, (stashed, read_earlier), keep_time).map(Self)
    }

    /// Saves all that a server lacks, as the agent stops.
    pub async fn flush(&self, stash: Stash) {
        let this = self.clone();
        let saved = tokio::task::spawn_blocking(move || this.save_last(&stash));
        let _stuck = tokio::time::timeout(STUCK, saved).await;
    }

    fn save_last(&self, stash: &Stash) {
        stash.send_attempts();
        self.0.save(Duration::ZERO);
    }
}

fn read_earlier(bytes: &[u8]) -> Vec<Unsent> {
    tailbound_migration::agent::unsent::<Bundle>(bytes).map(Unsent::from).collect()
}

#[cfg(test)]
mod tests {
    use tailbound_model::{Mono, UnixMillis};
    use tailbound_transport::{Role, testing::TestAuthority};
    use tailbound_wire::Hello;
    use tokio::time::{sleep, timeout};

    use super::*;

    /// Its relay never answers.
    fn cut_off(relay: &std::net::TcpListener) -> Uplink {
        let hello = Hello {
            host: "host".parse().unwrap(),
            incarnation: Incarnation(1),
            address: String::new(),
            capacity: Default::default(),
            labels: Default::default(),
            threads_per_core: None,
            missing_controls: Vec::new(),
            virtio: false,
            version: tailbound_model::cluster_version::LATEST,
            router_port: 0,
            may_be_copy: false,
            alive: Some(Default::default()),
        };
        let identity = TestAuthority::default().identity(Role::Agent, "host");
        Uplink::start(identity, vec![relay.local_addr().unwrap().to_string()], hello).0
    }

    fn scratch() -> (tempfile::TempDir, std::net::TcpListener) {
        (tempfile::tempdir().unwrap(), std::net::TcpListener::bind("127.0.0.1:0").unwrap())
    }

    #[test]
    fn the_deltas_that_earlier_releases_left_are_read() {
        // Release 0.3 added two fields at the end of a bundle. Its last frame here is cut short.
        let delta = b"\x01\x04host\x01\x07\x00\x64\x01\x63\x00\x00\x00\x00";
        let file = tempfile::NamedTempFile::new().unwrap();
        fs::write(
            &file,
            [&[3, 16][..], delta, &[3, 18], delta, &[100, 0], &[3, 18], delta].concat(),
        )
        .unwrap();
        let bundles =
            Vec::from_iter(tailbound_migration::agent::unsent::<Bundle>(&fs::read(&file).unwrap()));
        let names = bundles
            .iter()
            .map(|it| (it.dated, it.contributors[0].sequence, it.contributors[0].made));
        assert_eq!(Vec::from_iter(names), [(0, 7, 100), (100, 7, 100)]);
        assert_eq!(
            read_earlier(&fs::read(&file).unwrap()),
            Vec::from_iter(bundles.into_iter().map(Unsent::from))
        );
    }

    #[tokio::test]
    async fn an_attempt_that_ends_after_the_last_sketches_is_kept_for_the_next_start() {
        let (data, relay) = scratch();
        let uplink = cut_off(&relay);
        let spool = Spool::start(data.path().join("unsent"), uplink.clone(), None).unwrap();
        let stash = Stash::new(Incarnation(1), uplink, Default::default());
        stash.add_attempt(true, Duration::from_secs(1));
        spool.save_last(&stash);
        let next = cut_off(&relay);
        Spool::start(data.path().join("unsent"), next.clone(), None).unwrap();
        assert!(next.is_resending(Incarnation(1)));
    }

    #[tokio::test]
    async fn the_next_start_goes_on_from_fleet_time_unless_the_machine_has_rebooted() {
        let (data, relay) = scratch();
        let (fleet, file) = (FleetTime::at(Mono(0), UnixMillis(1000)), data.path().join("clock"));
        let start = |uplink: Uplink| {
            Spool::start(data.path().join("unsent"), uplink.clone(), None).unwrap();
            uplink
        };
        let first = cut_off(&relay);
        first.resume_clock(fleet);
        start(first);
        let written = async {
            while !file.exists() {
                sleep(Duration::from_millis(20)).await;
            }
        };
        timeout(Duration::from_secs(60), written).await.expect("the time is kept");
        assert_eq!(start(cut_off(&relay)).clock(), fleet);

        folder::store(&file, &(Some(b"another boot".to_vec()), fleet)).unwrap();
        assert_ne!(start(cut_off(&relay)).clock(), fleet);
    }
}
