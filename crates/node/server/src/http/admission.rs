//! Which requests a server takes on. Beyond these bounds it answers 429.
//!
//! Each kind of request has places of its own, so that no flood of one kind shuts another out. The
//! kind goes by the caller's token as well as the route: a reader gets no writer's place.

use std::{collections::HashMap, sync::Arc};

use axum::{
    body::{Body, Bytes, HttpBody},
    response::Response,
};
use http_body_util::BodyExt;
use parking_lot::Mutex;
use tailbound_jobfile::limits::MAX_FILE_BYTES;
use tailbound_model::TeamName;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::{ApiError, ApiResult};

const READS: usize = 4_000;
const WATCHERS: usize = 5_000;
const WRITES: usize = 5_000;
const ENROLMENTS: usize = 500;
const STRANGERS: usize = 250;
const REQUESTS: usize = READS + WATCHERS + WRITES + ENROLMENTS + STRANGERS;

/// In a shared cell, it takes this many teams to fill the places of one kind.
const TEAMS_TO_FILL: usize = 8;

/// For the bodies of each kind of request.
const BODY_BYTES: usize = 64 << 20;

/// For the answers to reads that have been built and not yet sent.
const ANSWER_BYTES: usize = 256 << 20;

/// No more than a connection's own buffers, so the limit on connections bounds these answers.
const SMALL_ANSWER: usize = 16 << 10;

/// A fixed number of something.
pub struct Limit {
    free: Arc<Semaphore>,
    size: usize,
    what: &'static str,
}

impl Limit {
    pub fn new(size: usize, what: &'static str) -> Self {
        Self { free: Arc::new(Semaphore::new(size)), size, what }
    }

    /// Takes `count`, or all if there are fewer in total, until the result is dropped.
    pub fn take(&self, count: usize) -> ApiResult<OwnedSemaphorePermit> {
        let taken = self.free.clone().try_acquire_many_owned(count.min(self.size) as u32);
        taken.map_err(|_| ApiError::overloaded(self.what, self.size))
    }
}

/// The places for one kind of request.
pub struct Places {
    requests: Limit,
    bodies: Limit,
    shares: Mutex<HashMap<TeamName, Arc<Places>>>,
}

impl Places {
    /// The part of them that one team may hold at once.
    pub fn share_of(&self, team: TeamName) -> Arc<Self> {
        let part = |whole: &Limit, what| Limit::new(whole.size.div_ceil(TEAMS_TO_FILL), what);
        let share = || Self {
            requests: part(&self.requests, "such requests of your team"),
            bodies: part(&self.bodies, "bytes of your team's request bodies"),
            shares: Mutex::default(),
        };
        self.shares.lock().entry(team).or_insert_with(|| share().into()).clone()
    }

    /// A body of unknown length counts as the largest.
    pub fn take(&self, body: &Body) -> ApiResult<[OwnedSemaphorePermit; 2]> {
        let bytes = body.size_hint().upper().unwrap_or(u64::MAX).min(MAX_FILE_BYTES as u64);
        Ok([self.requests.take(1)?, self.bodies.take(bytes as usize)?])
    }
}

/// One server's places.
pub struct Capacity {
    pub reads: Places,
    /// Long polls.
    pub watchers: Places,
    pub writes: Places,
    pub enrolments: Places,
    /// Callers whose token, as far as this server has heard, does not allow their request.
    pub strangers: Places,
    answers: Limit,
}

impl Capacity {
    /// There are fewer places than `connections`, so that some connection can always make way.
    pub fn new(connections: usize) -> Self {
        let places = |most: usize, what| Places {
            requests: Limit::new(most.min(most * connections / (REQUESTS + 1)), what),
            bodies: Limit::new(BODY_BYTES, "bytes of request bodies"),
            shares: Mutex::default(),
        };
        Self {
            reads: places(READS, "reads in progress"),
            watchers: places(WATCHERS, "watchers"),
            writes: places(WRITES, "writes in progress"),
            enrolments: places(ENROLMENTS, "enrolments in progress"),
            strangers: places(STRANGERS, "requests whose tokens it has yet to check"),
            answers: Limit::new(ANSWER_BYTES, "bytes of unsent answers"),
        }
    }

    /// The share of the reads that one route may have.
    pub fn reads_of_a_route(&self) -> Limit {
        Limit::new(self.reads.requests.size / 2, "reads of this route in progress")
    }

    /// Counts the answer to a read until its last byte has been sent. A stream holds little at a time.
    pub fn hold(&self, answer: Response) -> ApiResult<Response> {
        let bytes = answer.body().size_hint().exact().unwrap_or(0) as usize;
        if bytes <= SMALL_ANSWER {
            return Ok(answer);
        }
        let room = Arc::new(self.answers.take(bytes)?);
        let count = move |bytes| Bytes::from_owner(Counted { bytes, _room: room.clone() });
        let (mut head, body) = answer.into_parts();
        head.headers.insert(axum::http::header::CONTENT_LENGTH, bytes.into());
        Ok(Response::from_parts(head, Body::new(body.map_frame(move |it| it.map_data(&count)))))
    }
}

struct Counted {
    bytes: Bytes,
    _room: Arc<OwnedSemaphorePermit>,
}

impl AsRef<[u8]> for Counted {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn an_answer_counts_until_its_bytes_are_gone_and_small_ones_always_pass() {
        let capacity = Capacity::new(16_384);
        let hold = |bytes| capacity.hold(Response::new(vec![0; bytes].into()));
        let unsent = hold(ANSWER_BYTES).unwrap().into_body().frame().await;
        assert_eq!(hold(SMALL_ANSWER + 1).unwrap_err().status, 429);
        assert!(hold(SMALL_ANSWER).is_ok());
        drop(unsent);
        assert!(hold(SMALL_ANSWER + 1).is_ok());
    }

    #[test]
    fn large_bodies_fill_only_the_room_of_their_own_kind() {
        let (capacity, body) = (Capacity::new(16_384), Body::from(vec![0; MAX_FILE_BYTES]));
        let taken = Vec::from_iter(std::iter::from_fn(|| capacity.reads.take(&body).ok()));
        assert_eq!(taken.len(), BODY_BYTES / MAX_FILE_BYTES);
        assert!(capacity.reads.take(&Body::empty()).is_ok() && capacity.writes.take(&body).is_ok());
    }
}
