//! The threads that carry calls, each with a runtime of its own.
//!
//! A caller's connection stays on one thread, and so do most of the connections that its requests take.
//! journal/router-cost.md compares that with threads that steal each other's work.

use std::{future::pending, io, sync::Arc, thread};

use tailbound_transport::vital;
use tokio::runtime::{Builder, Handle};

/// Where callers' connections are served. Each connection holds a reference to its runtime.
pub struct Threads(Vec<Arc<Handle>>);

impl Threads {
    /// One for each CPU, up to `most`. They last as long as the process.
    pub fn start(most: usize) -> io::Result<Self> {
        let start = |_| {
            let runtime = Builder::new_current_thread().enable_all().build()?;
            let handle = Arc::new(runtime.handle().clone());
            let run = move || runtime.block_on(pending::<()>());
            vital::thread("router", run).map(|_| handle)
        };
        let count = thread::available_parallelism()?.get().min(most);
        (0..count).map(start).collect::<io::Result<_>>().map(Self)
    }

    /// Those of the present runtime.
    pub fn current() -> Self {
        Self(vec![Arc::new(Handle::current())])
    }

    /// The one with the fewest connections.
    pub(crate) fn emptiest(&self) -> Arc<Handle> {
        self.0.iter().min_by_key(|it| Arc::strong_count(it)).expect("there is one").clone()
    }
}
