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
    time::{Instant, sleep_until, timeout},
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
/// How long a follower may take over one piece of a snapshot, or over a batch if the last was quick.
const BATCH_TIMEOUT: Duration = Duration::from_secs(3);
/// Small, so that even a slow link shows progress in time.
const SNAPSHOT_PIECE_BYTES: usize = 32 << 10;
/// Decoding and syncing a snapshot is given a second for each MiB, on top of this.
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
            last_wait: Some(Duration::ZERO),
            idle: None,
        }
    }

    async fn new_heartbeat_client(&mut self, target: ServerId, member: &Member) -> Channel {
        Channel { patience: CALL_TIMEOUT, last_wait: None, ..self.new_client(target, member).await }
    }
}

/// openraft makes one each for heartbeats, entries and snapshots, so none waits behind another.
pub(crate) struct Channel {
    replica: Arc<Replica>,
    snapshots: Arc<Snapshots>,
    log: Log,
    target: ServerId,
    patience: Duration,
    /// How long the last batch was waited for, in vain or not. Heartbeats do not keep it.
    last_wait: Option<Duration>,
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
        let whole = spawn_blocking(move || snapshots.read(&data)).await??;
        let pieces = || whole.chunks(SNAPSHOT_PIECE_BYTES).map(|piece| whole.slice_ref(piece));
        let Connection { sender, receiver, .. } = &mut link.connection;
        let sending = async {
            for piece in pieces() {
                sender.send(&(self.replica.cluster(), Request::SnapshotPiece(piece))).await?;
            }
            io::Result::Ok(())
        };
        let hearing = async {
            for _ in pieces() {
                timeout(BATCH_TIMEOUT, receiver.recv::<Response>()).await??.accepted()?;
            }
            Ok(())
        };
        tokio::try_join!(sending, hearing)?;
        let limit = INSTALL_TIMEOUT + Duration::from_secs(whole.len().div_ceil(1 << 20) as u64);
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
                waiting_since: Instant::now(),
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
    waiting_since: Instant,
}

impl<Batches: Stream<Item = AppendEntriesRequest<Types>> + Unpin> Pipeline<'_, Batches> {
    /// The next acknowledgement, or `None` once every batch has had one.
    async fn next(&mut self) -> io::Result<Option<AppendResult<Types>>> {
        let Channel { replica, patience, last_wait, target, .. } = &mut *self.channel;
        // Over a slow link, a batch that is always given the same time may never arrive.
        let patience = (2 * last_wait.unwrap_or_default()).max(*patience);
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
                    *last_wait = last_wait.map(|_| self.waiting_since.elapsed().min(patience));
                    self.waiting_since = Instant::now();
                    return Ok(Some(appended.into()));
                }
                batch = self.batches.next(), if !self.exhausted && self.in_flight < PIPELINE_DEPTH => {
                    let Some(batch) = batch else {
                        self.exhausted = true;
                        continue;
                    };
                    sender.queue(&(replica.cluster(), Request::Append(batch)))?;
                    if self.in_flight == 0 {
                        self.waiting_since = Instant::now();
                    }
                    (self.in_flight, self.unflushed) = (self.in_flight + 1, true);
                }
                () = sleep_until(self.waiting_since + patience), if self.in_flight > 0 => {
                    *last_wait = last_wait.map(|_| patience);
                    return Err(io::ErrorKind::TimedOut.into());
                }
            }
        }
        Ok(None)
    }
}
