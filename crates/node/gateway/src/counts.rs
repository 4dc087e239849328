//! Takes the front's counts to the servers, and keeps those that they lack for the gateway's next start.

use std::{io, path::Path, sync::Arc, time::Duration};

use tailbound_hierarchy::{Spool, Uplink};
use tailbound_router::{Folder, collect_reports};
use tailbound_transport::vital;
use tokio::{
    sync::Notify,
    task::spawn_blocking,
    time::{sleep, timeout},
};

/// How long a gateway that stops waits for its front's last report, and then for its disk.
const STUCK: Duration = Duration::from_secs(1);
/// Its last messages leave within this time. A wait for their receipt would keep clients from the next gateway.
const SENDING: Duration = Duration::from_millis(50);

pub struct Counts {
    uplink: Uplink,
    spool: Spool,
    /// Told when the front has made its last report.
    ended: Arc<Notify>,
}

impl Counts {
    /// Call it once the gateway can serve, since each second from then on is said to be whole.
    pub fn start(data: &Path, folder: Folder, uplink: Uplink) -> io::Result<Self> {
        let spool =
            Spool::start(data.join("unsent"), uplink.clone(), (None, |_| Vec::new()), || ())?;
        let (up, ended) = (uplink.clone(), Arc::new(Notify::new()));
        let end = ended.clone();
        tokio::spawn(vital::task(async move {
            let reports = collect_reports(&folder, |worker, report| {
                let has_ended = report.is_none();
                up.calls(worker, report);
                has_ended.then(|| end.notify_one());
            });
            tokio::join!(reports, up.close_seconds());
        }));
        Ok(Self { uplink, spool, ended })
    }

    /// The gateway takes no more clients.
    pub fn handle_closed(&self) {
        self.uplink.closed();
    }

    /// Sends and saves the last counts, once the front has stopped.
    pub async fn finish(self) {
        let _stuck = timeout(STUCK, self.ended.notified()).await;
        self.uplink.sketches(None, Vec::new());
        let saved = spawn_blocking(move || self.spool.save(Duration::ZERO));
        let _stuck = tokio::join!(timeout(STUCK, saved), sleep(SENDING));
    }
}
