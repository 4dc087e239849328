//! Building answers whose cost grows with the cluster.
//!
//! Readers get at most half the cores, and none of the threads that carry writes and measurements, so no
//! dashboard can delay an admission.

use std::{sync::LazyLock, thread::available_parallelism};

use axum::{
    Json,
    response::{IntoResponse, Response},
};
use rayon::{ThreadPool, ThreadPoolBuilder, prelude::*};
use serde::Serialize;
use tokio::sync::oneshot;

use super::{ApiError, ApiResult};
use crate::threads;

/// Beyond this, walking the ledger waits for memory and not for a core.
const MAX_THREADS: usize = 8;

static READERS: LazyLock<ThreadPool> = LazyLock::new(|| {
    let half = available_parallelism().map_or(1, |cores| cores.get().div_ceil(2));
    ThreadPoolBuilder::new()
        .num_threads(half.min(MAX_THREADS))
        .thread_name(|_| "reader".into())
        .start_handler(|_| threads::give_way())
        // A panic has been printed by now, and fails its own request alone.
        .panic_handler(drop)
        .build()
        .expect("the system can start a few threads")
});

/// Runs `build` on the readers' threads, which its parallel iterators also use.
pub async fn aside<T: Send + 'static>(
    build: impl FnOnce() -> ApiResult<T> + Send + 'static,
) -> ApiResult<T> {
    let (sender, built) = oneshot::channel();
    READERS.spawn(move || {
        if !sender.is_closed() {
            sender.send(build()).ok();
        }
    });
    built
        .await
        .map_err(|_| ApiError::internal("building the answer failed; see the server's log"))?
}

/// As [`aside`], and encodes the body there too.
pub async fn json_aside<T: Serialize>(
    build: impl FnOnce() -> ApiResult<T> + Send + 'static,
) -> ApiResult<Response> {
    aside(|| Ok(Json(build()?).into_response())).await
}

/// Shares jobs out singly. A few hold most of the tasks, so equal runs would be very unequal work.
pub fn one_by_one<T: Send>(jobs: Vec<T>) -> impl ParallelIterator<Item = T> {
    jobs.into_par_iter().with_max_len(1)
}
