//! openraft's network: its messages to one other server.

use std::{io, sync::Arc, time::Duration};

use futures::{FutureExt, Stream, StreamExt, future::BoxFuture, stream::BoxStream};
use openraft::{
    RaftNetworkFactory,
    errors::{RPCError, ReplicationClosed, StreamingError, Unreachable},
    network::{
        Backoff, NetBackoff, NetSnapshot, NetStreamAppend, NetTransferLeader, NetVote, RPCOption,
    },
    raft::{
        AppendEntriesRequest, AppendResult, SnapshotResponse, TransferLeaderRequest,
        TransferLeaderResponse, VoteRequest, VoteResponse,
    },
    type_config::alias::SnapshotOf,
};
use tailbound_gate::ServerId;
use tailbound_transport::Connection;
use tokio::{
    task::spawn_blocking,
    time::{Instant, sleep_until},
};

use super::{Link, Request, Response, link::CALL_TIMEOUT};
use crate::{
    Member,
    disk::{Log, SnapshotData, Snapshots},
    raft_types::{Types, Vote},
    replica::Replica,
};

/// Batches sent and not yet acknowledged. Entries that arrive beyond this make larger batches.
const PIPELINE_DEPTH: usize = 8;
/// How long a follower may take over one batch, or one piece of a snapshot.
const BATCH_TIMEOUT: Duration = Duration::from_secs(3);
const SNAPSHOT_PIECE_BYTES: usize = 1 << 20;
/// Decoding and syncing a snapshot is given a second for each piece, on top of this.
const INSTALL_TIMEOUT: Duration = Duration::from_secs(10);

pub(crate) struct Network {
    pub replica: Arc<Replica>,
    pub snapshots: Arc<Snapshots>,
    pub log: Log,
}

impl RaftNetworkFactory<Types> for Network {
    type Network = Channel;

    async fn new_client(&mut self, target: ServerId, member: &Member) -> Channel {
        if self.replica.locate(target).is_none() {
            self.replica.learn(member.clone());
        }
        let (replica, snapshots) = (self.replica.clone(), self.snapshots.clone());
        Channel {
            replica,
            snapshots,
            log: self.log.clone(),
            target,
            patience: BATCH_TIMEOUT,
            idle: None,
        }
    }

    async fn new_heartbeat_client(&mut self, target: ServerId, member: &Member) -> Channel {
        Channel { patience: CALL_TIMEOUT, ..self.new_client(target, member).await }
    }
}

/// openraft makes one each for heartbeats, entries and snapshots, so none waits behind another.
pub(crate) struct Channel {
    replica: Arc<Replica>,
    snapshots: Arc<Snapshots>,
    log: Log,
    target: ServerId,
    patience: Duration,
    /// A link for appends, with nothing in flight. Its user takes it, so a cancelled call drops it.
    idle: Option<Link>,
}

fn unreachable(error: io::Error) -> Unreachable<Types> {
    Unreachable::new(&error)
}

impl Channel {
    async fn call(&self, request: Request) -> io::Result<Response> {
        let mut link = Link::to_member(&self.replica, self.target).await?;
        link.call_within(&self.replica, &request, self.patience).await
    }

    async fn ask_vote(&self, request: Request) -> Result<VoteResponse<Types>, RPCError<Types>> {
        match self.call(request).await.map_err(unreachable)? {
            Response::Vote(response) => Ok(response),
            other => Err(unreachable(other.unexpected()).into()),
        }
    }

    async fn send_snapshot(
        &self,
        vote: Vote,
        data: SnapshotData,
    ) -> io::Result<SnapshotResponse<Types>> {
        let mut link = Link::to_member(&self.replica, self.target).await?;
        // Do not read hundreds of megabytes for a server that is still behind its gate.
        link.call(&self.replica, &Request::SnapshotPiece(bytes::Bytes::new())).await?.accepted()?;
        let snapshots = self.snapshots.clone();
        let mut rest = spawn_blocking(move || snapshots.read(&data)).await??;
        let mut limit = INSTALL_TIMEOUT;
        while !rest.is_empty() {
            let piece = Request::SnapshotPiece(rest.split_to(rest.len().min(SNAPSHOT_PIECE_BYTES)));
            link.call_within(&self.replica, &piece, BATCH_TIMEOUT).await?.accepted()?;
            limit += Duration::from_secs(1);
        }
        match link.call_within(&self.replica, &Request::InstallSnapshot(vote), limit).await? {
            Response::Installed(response) => Ok(response),
            other => Err(other.unexpected()),
        }
    }
}

impl NetBackoff<Types> for Channel {
    fn backoff(&self) -> Option<Backoff> {
        None
    }
}

impl NetVote<Types> for Channel {
    async fn vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        self.ask_vote(Request::Vote(request)).await
    }

    async fn pre_vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        if self.log.is_voting() {
            return Err(unreachable(io::Error::other("an election is under way")).into());
        }
        self.ask_vote(Request::PreVote(request)).await
    }
}

impl NetTransferLeader<Types> for Channel {
    async fn transfer_leader(
        &mut self,
        request: TransferLeaderRequest<Types>,
        _: RPCOption,
    ) -> Result<TransferLeaderResponse<Types>, RPCError<Types>> {
        match self.call(Request::TransferLeader(request)).await.map_err(unreachable)? {
            Response::TransferLeader(response) => Ok(response),
            other => Err(unreachable(other.unexpected()).into()),
        }
    }
}

impl NetSnapshot<Types> for Channel {
    type SnapshotData = SnapshotData;

    async fn full_snapshot(
        &mut self,
        vote: Vote,
        snapshot: SnapshotOf<Types, SnapshotData>,
        cancel: impl Future<Output = ReplicationClosed> + Send + 'static,
        _: RPCOption,
    ) -> Result<SnapshotResponse<Types>, StreamingError<Types>> {
        tokio::select! {
            closed = cancel => Err(closed.into()),
            sent = self.send_snapshot(vote, snapshot.snapshot) => Ok(sent.map_err(unreachable)?),
        }
    }
}

type Acknowledgements<'a> = BoxStream<'a, Result<AppendResult<Types>, RPCError<Types>>>;

impl NetStreamAppend<Types> for Channel {
    fn stream_append<'a, Batches>(
        &'a mut self,
        batches: Batches,
        _: RPCOption,
    ) -> BoxFuture<'a, Result<Acknowledgements<'a>, RPCError<Types>>>
    where
        Batches: Stream<Item = AppendEntriesRequest<Types>> + Send + Unpin + 'static,
    {
        async move {
            let link = match self.idle.take() {
                Some(link) => link,
                None => Link::to_member(&self.replica, self.target).await.map_err(unreachable)?,
            };
            let pipeline = Pipeline {
                channel: self,
                link,
                batches,
                exhausted: false,
                in_flight: 0,
                unflushed: false,
                deadline: Instant::now(),
            };
            let results = futures::stream::unfold(Some(pipeline), async |pipeline| {
                let mut pipeline = pipeline?;
                match pipeline.next().await {
                    Ok(Some(result)) => {
                        // After a rejection the follower closes the connection.
                        let rest = result.is_ok().then_some(pipeline);
                        Some((Ok(result), rest))
                    }
                    Ok(None) => {
                        pipeline.channel.idle = Some(pipeline.link);
                        None
                    }
                    Err(error) => Some((Err(unreachable(error).into()), None)),
                }
            });
            Ok(results.boxed())
        }
        .boxed()
    }
}

/// Sends batches without waiting for the acknowledgements of those before.
struct Pipeline<'a, Batches> {
    channel: &'a mut Channel,
    link: Link,
    batches: Batches,
    exhausted: bool,
    in_flight: usize,
    unflushed: bool,
    deadline: Instant,
}

impl<Batches: Stream<Item = AppendEntriesRequest<Types>> + Unpin> Pipeline<'_, Batches> {
    /// The next acknowledgement, or `None` once every batch has had one.
    async fn next(&mut self) -> io::Result<Option<AppendResult<Types>>> {
        let Channel { replica, patience, target, .. } = &*self.channel;
        let Connection { sender, receiver, .. } = &mut self.link.connection;
        while !self.exhausted || self.in_flight > 0 || self.unflushed {
            tokio::select! {
                biased;
                flushed = sender.flush(), if self.unflushed => {
                    flushed?;
                    self.unflushed = false;
                }
                received = receiver.recv::<Response>() => {
                    let response = received?;
                    if let Response::StandAside(hold) = &response {
                        replica.halt(hold.clone());
                    }
                    replica.check_address(*target, &self.link.address)?;
                    let Response::Append(appended) = response else { return Err(response.unexpected()) };
                    self.in_flight = self.in_flight.saturating_sub(1);
                    self.deadline = Instant::now() + *patience;
                    return Ok(Some(appended.into()));
                }
                batch = self.batches.next(), if !self.exhausted && self.in_flight < PIPELINE_DEPTH => {
                    let Some(batch) = batch else {
                        self.exhausted = true;
                        continue;
                    };
                    sender.queue(&(replica.cluster(), Request::Append(batch)))?;
                    if self.in_flight == 0 {
                        self.deadline = Instant::now() + *patience;
                    }
                    (self.in_flight, self.unflushed) = (self.in_flight + 1, true);
                }
                () = sleep_until(self.deadline), if self.in_flight > 0 => {
                    return Err(io::ErrorKind::TimedOut.into());
                }
            }
        }
        Ok(None)
    }
}
