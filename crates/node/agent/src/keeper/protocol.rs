//! What an agent and its keeper tell each other, over a Unix socket in the private folder.

use std::{collections::BTreeMap, io, path::PathBuf};

use futures::{Sink, SinkExt, Stream, StreamExt};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tailbound_isolation::TaskKey;
use tailbound_lifecycle::Exit;
use tailbound_model::{JobKey, Mono, Secret, TaskId};
use tokio::net::UnixStream;
use tokio_util::{
    bytes::Bytes,
    codec::{FramedRead, FramedWrite, LengthDelimitedCodec},
};

use crate::{
    delivery::Delivery,
    disk::Shortage,
    folder::{decode_as, encode_as},
};

/// Leads every message. Raise it whenever an agent must not go on with an older keeper.
const FORMAT: u8 = 11;

/// From the agent.
#[derive(Debug, Serialize, Deserialize)]
pub enum Request {
    /// Answered with [`Update::Alive`].
    Heartbeat,
    Launch(Box<Launch>),
    /// Sends SIGKILL to a launch that may not have reached its group yet.
    Kill(TaskId),
    /// The task is over and its end is committed.
    Forget(TaskId),
    /// Lets a held process run its command.
    Release(TaskId),
}

/// From the keeper.
#[derive(Debug, Serialize, Deserialize)]
pub enum Update {
    /// The first message: every task's latest launch. Any launch that is missing never happened.
    Runs(BTreeMap<TaskId, Run>, BTreeMap<TaskId, Aftermath>),
    Run(TaskId, Run),
    /// Comes just before an exit.
    Ended(TaskId, Aftermath),
    Alive {
        /// Whether every replica's exit so far has been told.
        all_told: bool,
    },
    /// The keeper applied the floor, and has lifted it now that the guard is at work again.
    LiftedFloor,
}

/// Everything needed to start one process.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Launch {
    pub key: TaskKey,
    pub attempt: u32,
    /// Not empty.
    pub command: Vec<String>,
    /// Whether the program is Tailbound itself, which any job may run wherever it is installed.
    pub own_program: bool,
    pub environment: BTreeMap<String, Secret>,
    /// The user and group to run as; the keeper's own if absent.
    pub user: Option<u32>,
    /// That user's name.
    pub job_name: JobKey,
    /// Whether the host lets a bare command have namespaces of its own.
    pub namespaces: bool,
    /// The container's root, if the command is a runtime, which starts as root and becomes `user` itself.
    pub container: Option<PathBuf>,
    /// Masked in the task's log.
    pub secrets: Vec<Secret>,
    /// What goes in the working folder before the command runs.
    pub delivery: Delivery,
    /// Whether the process waits for [`Request::Release`].
    pub is_held: bool,
    /// Whether the host lets those namespaces hide other users' processes.
    pub hides_processes: bool,
}

/// One launch of a task.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Run {
    pub attempt: u32,
    pub state: RunState,
}

/// What the keeper saw as a process ended, which an agent that was away could not.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Aftermath {
    /// The bytes that it and the children it awaited wrote.
    pub written: u64,
    /// When it was launched.
    pub started: Mono,
    /// How short the disk was, if it had no room for new tasks.
    pub full: Option<Shortage>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum RunState {
    /// Forked, but its command is not running yet.
    Launching,
    Running {
        pid: u32,
        started: Mono,
    },
    Exited(Exit),
    /// Forked, and waiting for [`Request::Release`]. It is not written down, so it ends with its keeper.
    Held,
}

/// Splits a connection into the messages that go out and those that come in.
pub fn split<Out: Serialize, In: DeserializeOwned>(
    stream: UnixStream,
) -> (impl Sink<Out, Error = io::Error> + Unpin, impl Stream<Item = io::Result<In>> + Unpin) {
    let (reader, writer) = stream.into_split();
    let outgoing = FramedWrite::new(writer, LengthDelimitedCodec::new())
        .with(|message: Out| std::future::ready(Ok(Bytes::from(encode_as(FORMAT, &message)))));
    let incoming = FramedRead::new(reader, LengthDelimitedCodec::new());
    (outgoing, incoming.map(|frame| decode_as(FORMAT, &frame?)))
}
