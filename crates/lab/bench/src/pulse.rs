//! Every machine tells a client that it is there. So the benchmark knows when a fault began,
//! whatever caused it.

use std::{
    collections::BTreeMap,
    net::{IpAddr, UdpSocket},
    sync::Arc,
    thread,
    time::Duration,
};

use anyhow::{Context, Result};
use parking_lot::Mutex;

use crate::{machine::Machine, record::Silence, trial::Role};

const PORT: u16 = 7101;
const PERIOD: Duration = Duration::from_millis(100);
/// Longer than any stall that batch work has been seen to cause.
const SILENCE_SECONDS: f64 = 2.0;

pub(crate) fn send(from: IpAddr, to: IpAddr) -> Result<()> {
    let socket = UdpSocket::bind((from, 0))?;
    thread::spawn(move || {
        loop {
            // A pulse that cannot be sent is the silence that the client should record.
            let _ = socket.send_to(b".", (to, PORT));
            thread::sleep(PERIOD);
        }
    });
    Ok(())
}

#[derive(Default)]
struct Heard {
    last: BTreeMap<Role, f64>,
    ended: Vec<Silence>,
}

#[derive(Clone, Default)]
pub(crate) struct Listener(Arc<Mutex<Heard>>);

impl Listener {
    pub fn start(machine: &Machine) -> Result<Self> {
        let socket = UdpSocket::bind((machine.address, PORT)).context("listening for pulses")?;
        let (listener, run, machines) =
            (Self::default(), machine.run.clone(), machine.part.clone());
        let theirs = listener.clone();
        thread::spawn(move || {
            while let Ok((_, sender)) = socket.recv_from(&mut [0]) {
                let Some(of) = machines.role(sender.ip()) else { continue };
                let (mut heard, until) = (theirs.0.lock(), run.now());
                let from = heard.last.insert(of, until).unwrap_or(until);
                heard.ended.extend((until - from > SILENCE_SECONDS).then_some(Silence {
                    of,
                    from,
                    until,
                }));
            }
        });
        Ok(listener)
    }

    /// Those that have ended, and those that last `until` now.
    pub fn silences(&self, until: f64) -> Vec<Silence> {
        let heard = self.0.lock();
        let lasting = heard.last.iter().map(|(&of, &from)| Silence { of, from, until });
        lasting.filter(|it| until - it.from > SILENCE_SECONDS).chain(heard.ended.clone()).collect()
    }
}
