//! Whether a process outlived its `timeout`, for a keeper that is paused at the time.
//!
//! The kernel does not keep the time of an exit. But an epoll lists its events in the order in which they came.

use std::{io, mem::MaybeUninit, os::fd::OwnedFd};

use rustix::{
    event::epoll::{self, CreateFlags, EventData, EventFlags},
    time::{Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec},
};
use tailbound_model::Mono;

const EXIT: u64 = 0;
const DEADLINE: u64 = 1;

/// A race between a process's exit and its deadline.
pub struct Race {
    events: OwnedFd,
    _runners: [OwnedFd; 2],
}

impl Race {
    /// A process that has ended already wins.
    pub fn start(process: &OwnedFd, deadline: Mono) -> io::Result<Self> {
        let (events, process) = (epoll::create(CreateFlags::CLOEXEC)?, process.try_clone()?);
        let timer = rustix::time::timerfd_create(TimerfdClockId::Boottime, TimerfdFlags::CLOEXEC)?;
        let it_value = Timespec::try_from(deadline.since(Mono(0))).map_err(io::Error::other)?;
        let once = Itimerspec { it_value, it_interval: Timespec::default() };
        rustix::time::timerfd_settime(&timer, TimerfdTimerFlags::ABSTIME, &once)?;
        epoll::add(&events, &process, EventData::new_u64(EXIT), EventFlags::IN)?;
        epoll::add(&events, &timer, EventData::new_u64(DEADLINE), EventFlags::IN)?;
        Ok(Self { events, _runners: [process, timer] })
    }

    pub fn deadline_came_first(self) -> bool {
        let mut first = [MaybeUninit::uninit()];
        let found = epoll::wait(&self.events, &mut first, Some(&Timespec::default()));
        found.is_ok_and(|(events, _)| events.iter().any(|event| event.data.u64() == DEADLINE))
    }
}
