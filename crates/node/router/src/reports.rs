//! Carries what each worker has counted to the process that has the host's uplink.
//!
//! A report is written once, so no request counts twice. One that is lost breaks its connection, by
//! which the host knows not to vouch for those seconds.

use std::{fs, io, time::Duration};

use futures::{FutureExt, SinkExt, StreamExt, stream};
use rustix::time::{ClockId, clock_gettime};
use tailbound_model::{Mono, WINDOW};
use tailbound_routing::RouterReport;
use tailbound_transport::clock;
use tokio::{
    net::{UnixListener, UnixStream, unix::OwnedWriteHalf},
    time::{sleep, timeout},
};
use tokio_util::{
    codec::{FramedRead, FramedWrite, LengthDelimitedCodec},
    sync::CancellationToken,
    task::AbortOnDropHandle,
};

use crate::{Folder, Unwritten, table::Table};

const SOCKET: &str = "reports.sock";
/// How soon a replica that has begun to fail is reported.
const TICK: Duration = Duration::from_millis(250);
/// A tick comes this long after its time, so that the first of a second is surely within it.
const MARGIN: Duration = Duration::from_millis(2);
/// How many windows wait for an agent that is away: about a megabyte, and 200 s of 20 services.
const MAX_KEPT_WINDOWS: usize = 4096;

/// Now, and when the present second began. A host's fleet time differs from its wall clock by whole seconds.
pub(crate) fn now_and_second() -> (Mono, Mono) {
    let (now, wall) = clock::now_and_wall_nanos();
    (now, now - Duration::from_nanos(wall % WINDOW.as_nanos() as u64))
}

struct Link {
    frames: FramedWrite<OwnedWriteHalf, LengthDelimitedCodec>,
    _receiving: Option<AbortOnDropHandle<anyhow::Result<()>>>,
}

struct Reporter<'a> {
    table: &'a Table,
    link: Option<Link>,
    /// Takes the entries that the folder's writer sends back, if that is another process.
    unwritten: Option<&'a Unwritten>,
    /// With the windows that no host has taken yet.
    report: RouterReport,
}

impl Reporter<'_> {
    async fn report(&mut self, is_last: bool) {
        let ((at, through), before) = (now_and_second(), std::mem::take(&mut self.report));
        let report = &mut self.report;
        let RouterReport { windows, refused, failed_answers, unknown, .. } = before;
        *report = RouterReport {
            at,
            through,
            windows,
            refused,
            failed_answers,
            unknown,
            ..RouterReport::default()
        };
        report.cpu_time = clock_gettime(ClockId::ProcessCPUTime).try_into().unwrap_or_default();
        self.table.reported().iter().for_each(|service| service.report(report, is_last));
        report.windows.drain(..report.windows.len().saturating_sub(MAX_KEPT_WINDOWS));
        report.refused.drain(..report.refused.len().saturating_sub(MAX_KEPT_WINDOWS));
        report.failed_answers.drain(..report.failed_answers.len().saturating_sub(MAX_KEPT_WINDOWS));
        report.unknown.drain(..report.unknown.len().saturating_sub(MAX_KEPT_WINDOWS));
        let is_due = through.since(before.through) > WINDOW / 2 || !report.calls.is_empty();
        if (is_due || is_last) && matches!(timeout(WINDOW, self.send()).await, Ok(Ok(()))) {
            self.report.windows.clear();
            self.report.refused.clear();
            self.report.failed_answers.clear();
            self.report.unknown.clear();
        }
    }

    /// Keeps the connection only if the whole report was written.
    async fn send(&mut self) -> io::Result<()> {
        let mut link = match self.link.take() {
            Some(link) => link,
            None => {
                let (_open, path) = self.table.folder.socket_path(SOCKET)?;
                let (from, to) = UnixStream::connect(path).await?.into_split();
                let receiving = self.unwritten.map(|it| tokio::spawn(it.clone().receive(from)));
                let frames = FramedWrite::new(to, LengthDelimitedCodec::new());
                Link { frames, _receiving: receiving.map(AbortOnDropHandle::new) }
            }
        };
        link.frames.send(bytes::Bytes::from(tailbound_codec::encode(&self.report))).await?;
        self.link = Some(link);
        Ok(())
    }
}

/// Reports a worker's calls until its `work` is done, and then those of its last second.
pub(crate) async fn send_during(
    work: impl Future<Output = ()>,
    table: &Table,
    unwritten: Option<&Unwritten>,
) {
    let end = CancellationToken::new();
    let reporter = Reporter { table, link: None, unwritten, report: RouterReport::default() };
    tokio::join!(work.map(|()| end.cancel()), send_until(reporter, &end));
}

async fn send_until(mut reporter: Reporter<'_>, end: &CancellationToken) {
    while !end.is_cancelled() {
        reporter.report(false).await;
        let tick = if reporter.report.jobs.is_empty() { WINDOW } else { TICK };
        let (now, second) = now_and_second();
        let past_tick =
            Duration::from_nanos((now.since(second).as_nanos() % tick.as_nanos()) as u64);
        end.run_until_cancelled(sleep(tick - past_tick + MARGIN)).await;
    }
    reporter.report(true).await;
}

/// Gives `take` the reports of the folder's workers, each with a number for its worker, and `None` when
/// that worker has gone. While the folder takes no socket, as on a full disk, it keeps trying.
pub async fn collect_reports(
    folder: &Folder,
    mut take: impl FnMut(u64, Option<RouterReport>),
) -> ! {
    let listen = || {
        let (_open, path) = folder.socket_path(SOCKET)?;
        let _left_by_the_last_agent = fs::remove_file(&path);
        UnixListener::bind(path)
    };
    let listener = loop {
        match listen() {
            Ok(listener) => break listener,
            Err(error) => tracing::debug!(%error, "cannot take the router's reports"),
        }
        sleep(WINDOW).await;
    };
    let (mut workers, mut last_worker) = (stream::SelectAll::new(), 0);
    loop {
        tokio::select! {
            accepted = listener.accept() => match accepted {
                Ok((link, _)) => {
                    last_worker += 1;
                    let reports = reports(link, folder.unwritten.clone());
                    workers.push(reports.map(move |it| (last_worker, it)).boxed());
                }
                Err(_) => sleep(TICK).await,
            },
            Some((worker, report)) = workers.next() => take(worker, report),
        }
    }
}

/// Ends with `None`, which also stands for a report that cannot be read. Until then, the worker is
/// told of `unwritten`.
fn reports(
    link: UnixStream,
    unwritten: Unwritten,
) -> impl stream::Stream<Item = Option<RouterReport>> {
    let (from, to) = link.into_split();
    let sending = AbortOnDropHandle::new(tokio::spawn(unwritten.send(to)));
    let end = stream::once(async { drop(sending) }).map(|()| None);
    let frames = FramedRead::new(from, LengthDelimitedCodec::new());
    frames.map(|frame| tailbound_codec::decode(&frame.ok()?).ok()).chain(end)
}
