//! Building answers whose cost grows with the cluster.
//!
//! Readers get half the cores, and none of the threads that carry writes and measurements, so no
//! dashboard can delay an admission.

use std::{sync::LazyLock, thread::available_parallelism};

use axum::{
    Json,
    response::{IntoResponse, Response},
};
use serde::Serialize;
use tokio::{sync::Semaphore, task::spawn_blocking};

use super::{ApiError, ApiResult};

static TURNS: LazyLock<Semaphore> =
    LazyLock::new(|| Semaphore::new(available_parallelism().map_or(1, |it| it.get().div_ceil(2))));

/// Runs `build` on a thread of its own, when its turn comes.
pub async fn aside<T: Send + 'static>(
    build: impl FnOnce() -> ApiResult<T> + Send + 'static,
) -> ApiResult<T> {
    let turn = TURNS.acquire().await.map_err(ApiError::internal)?;
    let built = spawn_blocking(move || {
        let _turn = turn;
        build()
    });
    built.await.map_err(ApiError::internal)?
}

/// As [`aside`], and encodes the body there too.
pub async fn json_aside<T: Serialize>(
    build: impl FnOnce() -> ApiResult<T> + Send + 'static,
) -> ApiResult<Response> {
    aside(|| Ok(Json(build()?).into_response())).await
}
