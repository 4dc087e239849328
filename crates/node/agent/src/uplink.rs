//! Gives the uplink a thread of its own.
//!
//! The supervisor makes cgroups and writes files. Either can block for many seconds, as when hundreds
//! of tasks start at once on one machine, and a host that fell silent for that would lose its tasks.

use std::{io, thread, time::Duration};

use tailbound_hierarchy::{LogRequest, Uplink};
use tailbound_transport::Identity;
use tailbound_wire::Hello;
use tokio::{runtime, sync::mpsc, time};

/// A supervisor that is blocked for this long restarts nothing and reports no exit. The host then
/// does fall silent, so that its tasks are replaced.
const STUCK: Duration = Duration::from_secs(30);
const CHECK_INTERVAL: Duration = Duration::from_secs(5);

/// Like [`Uplink::start`]. Call it on the supervisor's runtime.
pub fn start(
    identity: Identity,
    relays: Vec<String>,
    hello: Hello,
) -> io::Result<(Uplink, mpsc::Receiver<LogRequest>)> {
    let supervisor = runtime::Handle::current();
    let own = runtime::Builder::new_current_thread().enable_all().build()?;
    let started = {
        let _inside = own.enter();
        Uplink::start(identity, relays, hello)
    };
    let run = move || own.block_on(halt_while_stuck(supervisor));
    thread::Builder::new().name("uplink".into()).spawn(run)?;
    Ok(started)
}

async fn halt_while_stuck(supervisor: runtime::Handle) {
    loop {
        time::sleep(CHECK_INTERVAL).await;
        let (ran, has_run) = std::sync::mpsc::channel();
        let turn = supervisor.spawn(async move { ran.send(()) });
        if time::timeout(STUCK, turn).await.is_err() {
            tracing::error!("blocked by the disk or the kernel for {STUCK:?}; falling silent");
            // This blocks the thread, and with it the uplink.
            let _shutting_down = has_run.recv();
        }
    }
}
