//! One replica's idle HTTP/1 connections, and the requests that wait for one.
//!
//! A request takes the first connection to come, whether it is new or another request has finished
//! with it. So a burst needs few new ones, and a request that leaves does not waste the one that it
//! asked for.

use std::{
    collections::VecDeque,
    io,
    thread::{self, ThreadId},
    time::Duration,
};

use hyper::client::conn::http1::SendRequest;
use tokio::{sync::oneshot, time::Instant};

use crate::{
    gate::Lane,
    paced::Paced,
    tape::Playback,
    trailers::{Trailed, Trailers},
    upstream::MAX_DIALS,
};

/// A replica may close an idle connection just as a request is written to it, and then nobody knows
/// whether the request was read. Common servers wait 2 s or more, so a request that cannot be repeated
/// takes only a connection that was in use within this time.
pub(crate) const FRESH: Duration = Duration::from_secs(1);
const IDLE_LIMIT: Duration = Duration::from_secs(30);
const MAX_IDLE: usize = 256;

pub(crate) struct Sender {
    pub requests: SendRequest<Trailed<Paced<Playback>>>,
    pub trailers: Trailers,
    pub lane: Lane,
    pub own_port: u16,
    /// Where its connection is driven.
    pub thread: ThreadId,
    /// How many answers have begun on it.
    pub answers: u32,
}

/// What a replica does with a connection after an answer that does not say `Connection: close`.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Habit {
    /// It has given no such answer.
    #[default]
    Unseen,
    /// It is taken at its word.
    Presumed,
    /// It has answered twice on one connection.
    Keeps,
    /// It has never answered twice, and has closed a connection all the same, as uWSGI does.
    Closes,
}

#[derive(Default)]
pub(crate) struct Pool {
    /// The one that was used last is at the end.
    idle: VecDeque<(Sender, Instant)>,
    waiting: VecDeque<oneshot::Sender<io::Result<Sender>>>,
    dials: usize,
    habit: Habit,
}

impl Pool {
    /// One of this thread's if there is any, since another's must wake that thread.
    pub fn take_idle(&mut self, repeatable: bool) -> Option<Sender> {
        self.close_older(if repeatable { IDLE_LIMIT } else { FRESH });
        let here = thread::current().id();
        loop {
            let own = self.idle.iter().rposition(|(sender, _)| sender.thread == here);
            let (sender, since) = self.idle.remove(own.or(self.idle.len().checked_sub(1))?)?;
            if sender.requests.is_ready() {
                return Some(sender);
            }
            if since.elapsed() < FRESH {
                self.handle_break(&sender);
            }
        }
    }

    /// Joins the queue. Also says whether to open a connection, for [`Self::handle_dial`].
    pub fn wait(&mut self) -> (oneshot::Receiver<io::Result<Sender>>, bool) {
        let (waiter, turn) = oneshot::channel();
        self.waiting.push_back(waiter);
        let must_dial = self.dials < MAX_DIALS;
        self.dials += usize::from(must_dial);
        (turn, must_dial)
    }

    /// Takes a new connection or an error, or nothing if it took too long. Says whether to open another.
    pub fn handle_dial(&mut self, outcome: Option<io::Result<Sender>>) -> bool {
        match outcome {
            // A server that takes one connection at a time, for one request, would wait on a spare one.
            Some(Ok(sender)) => {
                self.offer(sender, matches!(self.habit, Habit::Presumed | Habit::Keeps))
            }
            Some(Err(error)) => {
                for waiter in self.waiting.drain(..) {
                    let _has_left = waiter.send(Err(io::Error::other(error.to_string())));
                }
            }
            None => {}
        }
        self.waiting.retain(|waiter| !waiter.is_closed());
        let must_dial = self.waiting.len() >= self.dials;
        self.dials -= usize::from(!must_dial);
        must_dial
    }

    /// Takes back a connection that is ready for another request, unless the replica may be closing it.
    pub fn give_back(&mut self, sender: Sender) -> Option<Sender> {
        self.habit = match self.habit {
            _ if sender.answers > 1 => Habit::Keeps,
            Habit::Closes => return Some(sender),
            Habit::Unseen => Habit::Presumed,
            known => known,
        };
        self.offer(sender, true);
        None
    }

    /// A connection has closed unannounced.
    pub fn handle_break(&mut self, sender: &Sender) {
        if self.habit == Habit::Presumed && sender.answers == 1 {
            self.habit = Habit::Closes;
            self.close_idle();
        }
    }

    /// A connection that [`Self::give_back`] refused has stayed open for [`FRESH`].
    pub fn handle_survivor(&mut self) {
        if self.habit == Habit::Closes {
            self.habit = Habit::Presumed;
        }
    }

    pub fn sweep(&mut self) {
        self.close_older(IDLE_LIMIT);
    }

    pub fn close_idle(&mut self) {
        self.idle.clear();
    }

    fn offer(&mut self, mut sender: Sender, may_keep: bool) {
        while let Some(waiter) = self.waiting.pop_front() {
            let Err(Ok(untaken)) = waiter.send(Ok(sender)) else { return };
            sender = untaken;
        }
        if may_keep {
            self.idle.push_back((sender, Instant::now()));
        }
        if self.idle.len() > MAX_IDLE {
            self.idle.pop_front();
        }
    }

    fn close_older(&mut self, limit: Duration) {
        while self.idle.pop_front_if(|(_, since)| since.elapsed() > limit).is_some() {}
    }
}
