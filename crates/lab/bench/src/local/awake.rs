//! Keeps the instrument's CPUs from sleeping.
//!
//! A virtual CPU that has gone idle must wait for a physical one when it wakes, and waits longer the
//! fuller the machine is. Batch work would then delay the clients, proxies and disks, which in a real
//! cell have machines of their own.

use std::{hint, io, sync::Arc, thread};

use crate::vitals;

/// Spins on some CPUs at idle priority, until it is dropped.
pub(super) struct Awake {
    _spinning: Arc<()>,
}

impl Awake {
    pub fn keep(cpus: &[usize]) -> Self {
        let _spinning = Arc::new(());
        for &cpu in cpus {
            let wanted = Arc::downgrade(&_spinning);
            let spin = move || -> io::Result<()> {
                vitals::confine([cpu])?;
                vitals::schedule(libc::SCHED_IDLE, 0)?;
                while wanted.strong_count() > 0 {
                    hint::spin_loop();
                }
                Ok(())
            };
            thread::spawn(move || {
                spin().inspect_err(|error| tracing::warn!("a CPU may sleep: {error}"))
            });
        }
        Self { _spinning }
    }
}
