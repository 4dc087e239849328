//! Files on their way between two servers.

use std::{io, ops::Range, sync::Arc, time::Duration};

use bytes::Bytes;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tailbound_history::{Change, Exported, File};
use tailbound_model::HostName;
use tailbound_transport::Connection;
use tokio::{sync::mpsc, time::timeout};

use crate::{Cluster, Historian};

/// A file goes in pieces, since it may be larger than a frame.
const PIECE_BYTES: usize = 1 << 20;
/// The longest wait for one piece, or for a busy disk.
const PATIENCE: Duration = Duration::from_secs(10);
/// Before an hour of an old history is sent, all of its minutes are read.
const EXPORT_PATIENCE: Duration = Duration::from_secs(120);

#[derive(Serialize, Deserialize)]
enum Request {
    /// The contents follow. The answer is whether they are synced, and the most that the disk can take.
    Store(Vec<File>),
    /// For each, the answer is whether the server has it, and then its content.
    Fetch(Vec<File>),
    /// The answer is whether a fence is committed.
    Fence,
    /// The answer is the weight of the history that an earlier release left on the server, if it can be read now.
    Weigh,
    /// The answers are the pieces of that history.
    Export,
    /// If it has a history that is still to be imported, the answer is the seconds whose deltas that may have counted.
    Owed,
    /// The answers are the pieces that are owed of that history.
    ExportOwed,
    /// The answer is whether it has every file that is committed.
    HasAll,
}

async fn send(to: &mut Connection, message: &impl Serialize) -> io::Result<()> {
    timeout(PATIENCE, to.send(message)).await?
}

async fn recv<T: DeserializeOwned>(from: &mut Connection) -> io::Result<T> {
    timeout(PATIENCE, from.recv()).await?
}

async fn send_content(to: &mut Connection, content: &Bytes) -> io::Result<()> {
    for piece in content.chunks(PIECE_BYTES) {
        send(to, &content.slice_ref(piece)).await?;
    }
    Ok(())
}

async fn recv_content(from: &mut Connection, file: File) -> io::Result<(File, Bytes)> {
    let mut content = Vec::new();
    while (content.len() as u64) < file.bytes {
        content.extend_from_slice(&recv::<Bytes>(from).await?);
    }
    match file.is(&content) {
        true => Ok((file, content.into())),
        false => Err(io::Error::other(format!("{file} was damaged on the way"))),
    }
}

async fn recv_pieces(mut from: Connection, pieces: mpsc::Sender<Exported>) -> io::Result<()> {
    while let Some(piece) = timeout(EXPORT_PATIENCE, from.recv()).await?? {
        pieces.send(piece).await.map_err(|_| io::ErrorKind::Interrupted)?;
    }
    Ok(())
}

async fn send_pieces<F: Future<Output = io::Result<()>>>(
    to: &mut Connection,
    export: impl FnOnce(mpsc::Sender<Exported>) -> F,
) -> io::Result<()> {
    let (pieces, mut exported) = mpsc::channel(1);
    let sending = async {
        while let Some(piece) = exported.recv().await {
            timeout(EXPORT_PATIENCE, to.send(&Some(piece))).await??;
        }
        Ok(())
    };
    tokio::try_join!(export(pieces), sending)?;
    send(to, &None::<Exported>).await
}

/// A connection to a peer, which is dialled again after any failure or cancellation.
pub(crate) struct Peer {
    pub name: HostName,
    idle: Option<Connection>,
}

impl Peer {
    pub fn new(name: HostName) -> Self {
        Self { name, idle: None }
    }

    async fn ask(&mut self, cluster: &impl Cluster, request: Request) -> io::Result<Connection> {
        let mut connection = match self.idle.take() {
            Some(connection) => connection,
            None => timeout(PATIENCE, cluster.dial(&self.name)).await??,
        };
        send(&mut connection, &request).await?;
        Ok(connection)
    }

    pub async fn store(
        &mut self,
        cluster: &impl Cluster,
        files: &[(File, Bytes)],
    ) -> io::Result<(io::Result<()>, u64)> {
        let request = Request::Store(files.iter().map(|(file, _)| *file).collect());
        let mut connection = self.ask(cluster, request).await?;
        for (_, content) in files {
            send_content(&mut connection, content).await?;
        }
        let (answer, limit): (Result<(), String>, u64) = recv(&mut connection).await?;
        self.idle = Some(connection);
        Ok((answer.map_err(io::Error::other), limit))
    }

    pub async fn fence(&mut self, cluster: &impl Cluster) -> io::Result<()> {
        let is_committed: bool = recv(&mut self.ask(cluster, Request::Fence).await?).await?;
        is_committed.then_some(()).ok_or_else(|| io::Error::other("it does not lead"))
    }

    pub async fn weigh(&mut self, cluster: &impl Cluster) -> io::Result<Option<u64>> {
        recv(&mut self.ask(cluster, Request::Weigh).await?).await
    }

    pub async fn has_all(&mut self, cluster: &impl Cluster) -> io::Result<bool> {
        recv(&mut self.ask(cluster, Request::HasAll).await?).await
    }

    pub async fn owed(&mut self, cluster: &impl Cluster) -> io::Result<Option<Range<u64>>> {
        let mut connection = self.ask(cluster, Request::Owed).await?;
        let deltas = recv(&mut connection).await?;
        self.idle = Some(connection);
        Ok(deltas)
    }

    pub async fn export_owed(
        &mut self,
        cluster: &impl Cluster,
        pieces: mpsc::Sender<Exported>,
    ) -> io::Result<()> {
        recv_pieces(self.ask(cluster, Request::ExportOwed).await?, pieces).await
    }

    pub async fn export(
        &mut self,
        cluster: &impl Cluster,
        pieces: mpsc::Sender<Exported>,
    ) -> io::Result<()> {
        recv_pieces(self.ask(cluster, Request::Export).await?, pieces).await
    }

    /// Those of the files that it has. It surely has no sound copy of the others.
    pub async fn fetch(
        &mut self,
        cluster: &impl Cluster,
        files: &[File],
    ) -> io::Result<Vec<(File, Bytes)>> {
        let (mut connection, mut copies) =
            (self.ask(cluster, Request::Fetch(files.into())).await?, Vec::new());
        for file in files {
            if recv(&mut connection).await? {
                copies.push(recv_content(&mut connection, *file).await?);
            }
        }
        self.idle = Some(connection);
        Ok(copies)
    }
}

impl<C: Cluster> Historian<C> {
    /// Returns whether the files are synced, and the most that the disk can take.
    pub(crate) async fn store(
        self: &Arc<Self>,
        files: Arc<[(File, Bytes)]>,
    ) -> (io::Result<()>, u64) {
        self.aside(move |this| (this.folder.store(&files), this.folder.limit())).await
    }

    /// Answers a server that has dialled this one, until it hangs up.
    pub async fn serve(
        self: &Arc<Self>,
        mut peer: Connection,
    ) -> io::Result<std::convert::Infallible> {
        loop {
            match peer.recv().await? {
                Request::Store(names) => {
                    let mut files = Vec::new();
                    for file in names {
                        files.push(recv_content(&mut peer, file).await?);
                    }
                    let (stored, limit) = self.store(files.into()).await;
                    // A leader of release 0.6 drops counts too, once they take nearly half of this.
                    let limit = match self.cluster.is_upgraded() {
                        true => limit,
                        false => limit.max(3 * self.pin().counts_room()),
                    };
                    send(&mut peer, &(stored.map_err(|error| error.to_string()), limit)).await?;
                }
                Request::Fence => {
                    let term = self.cluster.leader().map_or(0, |(_, term)| term);
                    send(&mut peer, &self.cluster.propose(term, &Change::fence()).await.is_ok())
                        .await?;
                }
                Request::HasAll => send(&mut peer, &self.has_all().await).await?,
                Request::Weigh => send(&mut peer, &self.weigh().await).await?,
                Request::Export => send_pieces(&mut peer, |it| self.export_archive(it)).await?,
                Request::Owed => {
                    send(&mut peer, &self.aside(|this| Some(this.owed()?.2)).await).await?
                }
                Request::ExportOwed => send_pieces(&mut peer, |it| self.export_owed(it)).await?,
                Request::Fetch(names) => {
                    for file in names {
                        let content = self.aside(move |this| this.folder.load(file)).await?;
                        send(&mut peer, &content.is_some()).await?;
                        send_content(&mut peer, &content.unwrap_or_default()).await?;
                    }
                }
            }
        }
    }
}
