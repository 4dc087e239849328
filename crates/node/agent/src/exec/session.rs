//! One command's input, output and end, buffered between its process and its client's requests.

use std::{
    collections::VecDeque, io, os::fd::OwnedFd, process::Command, sync::Arc, time::Duration,
};

use anyhow::{Result, ensure};
use parking_lot::Mutex;
use rustix::{
    process::{Pid, Signal},
    pty::OpenptFlags,
    termios::Winsize,
};
use tailbound_wire::{ExecInput, ExecProgress, Terminal};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::unix::pipe,
    process::Child,
    sync::watch,
    time::{Instant, sleep, sleep_until, timeout},
};

use crate::container::init::number_of;

/// For each stream. A command that gets further ahead of its client is blocked.
const BUFFER_BYTES: usize = 256 << 10;
/// In one answer.
const READ_BYTES: usize = 64 << 10;
/// How long a request waits for news.
const HOLD: Duration = Duration::from_secs(2);
/// A client that is silent for this long has gone.
const ABANDONED: Duration = Duration::from_secs(30);
/// After the command's end, a daemon that it has left may still hold its output open.
const LAST_WORDS: Duration = Duration::from_millis(200);
/// Ctrl-D twice, since the first may only end a line.
const END_OF_TYPING: &[u8] = b"\x04\x04";

pub struct Session {
    state: watch::Sender<State>,
    heard: Mutex<Instant>,
    terminal: Option<OwnedFd>,
}

#[derive(Default)]
struct State {
    input: Stream,
    output: [Stream; 2],
    interrupts: u32,
    is_killed: bool,
    exit_code: Option<u8>,
}

/// The bytes that one side has written, and the other has yet to take.
#[derive(Default)]
struct Stream {
    start: u64,
    bytes: VecDeque<u8>,
    has_ended: bool,
}

impl Stream {
    fn end(&self) -> u64 {
        self.start + self.bytes.len() as u64
    }

    fn has_room(&self) -> bool {
        self.bytes.len() < BUFFER_BYTES
    }

    fn drop_before(&mut self, offset: u64) {
        let offset = offset.clamp(self.start, self.end());
        self.bytes.drain(..(offset - self.start) as usize);
        self.start = offset;
        if self.bytes.is_empty() {
            self.bytes.shrink_to_fit();
        }
    }
}

impl State {
    fn is_complete(&self) -> bool {
        self.exit_code.is_some() && self.output.iter().all(|stream| stream.has_ended)
    }

    /// How often the helper is to have had each signal.
    fn signals(&self) -> [(Signal, u32); 3] {
        let has_all_input = self.input.has_ended && self.input.bytes.is_empty();
        [
            (Signal::TERM, self.is_killed.into()),
            (Signal::INT, self.interrupts),
            (Signal::USR1, has_all_input.into()),
        ]
    }

    fn unread(&self) -> usize {
        self.output.iter().map(|stream| stream.bytes.len()).sum()
    }
}

impl Session {
    /// Starts the helper. The future serves it, and ends once the client has gone.
    pub fn start(
        mut helper: Command,
        terminal: Option<&Terminal>,
    ) -> io::Result<(Arc<Self>, impl Future<Output = ()> + use<>)> {
        let (master, stdin, stdout, stderr): (_, OwnedFd, OwnedFd, Option<OwnedFd>) = match terminal
        {
            Some(size) => {
                let flags = OpenptFlags::RDWR | OpenptFlags::NOCTTY | OpenptFlags::CLOEXEC;
                let master = rustix::pty::openpt(flags)?;
                rustix::pty::unlockpt(&master).and_then(|()| resize(&master, size))?;
                let theirs = rustix::pty::ioctl_tiocgptpeer(&master, flags)?;
                helper.stdin(theirs.try_clone()?).stdout(theirs.try_clone()?).stderr(theirs);
                (Some(master.try_clone()?), master.try_clone()?, master, None)
            }
            None => {
                let (stdin, stdout, stderr) = (io::pipe()?, io::pipe()?, io::pipe()?);
                helper.stdin(stdin.0).stdout(stdout.1).stderr(stderr.1);
                (None, stdin.1.into(), stdout.0.into(), Some(stderr.0.into()))
            }
        };
        for end in [&stdin, &stdout].into_iter().chain(&stderr) {
            rustix::io::ioctl_fionbio(end, true)?;
        }
        let stdin = pipe::Sender::from_owned_fd_unchecked(stdin)?;
        let stdout = pipe::Receiver::from_owned_fd_unchecked(stdout)?;
        let stderr = stderr.map(pipe::Receiver::from_owned_fd_unchecked).transpose()?;
        let helper = tokio::process::Command::from(helper).spawn()?;
        let (state, heard) = (watch::Sender::default(), Instant::now().into());
        let this = Arc::new(Self { state, heard, terminal: master });
        Ok((this.clone(), async move {
            let copying = async {
                tokio::join!(
                    this.feed(stdin),
                    this.collect(0, Some(stdout)),
                    this.collect(1, stderr)
                );
                std::future::pending().await
            };
            let serving = async {
                tokio::select! {
                    () = copying => {}
                    () = this.until_abandoned() => this.state.send_modify(|it| it.is_killed = true),
                }
            };
            tokio::join!(serving, this.supervise(helper));
        }))
    }

    /// Whether it is kept only in case its last answer was lost.
    pub fn is_spent(&self) -> bool {
        let state = self.state.borrow();
        state.is_killed || state.is_complete() && state.unread() <= READ_BYTES
    }

    pub async fn write(&self, input: &ExecInput) -> ExecProgress {
        *self.heard.lock() = Instant::now();
        if let Some((master, size)) = self.terminal.as_ref().zip(input.terminal.as_ref()) {
            let _has_hung_up = resize(master, size);
        }
        self.state.send_modify(|state| {
            state.interrupts = state.interrupts.max(input.interrupts);
            state.is_killed |= input.kill;
        });
        let _or_takes_none =
            timeout(HOLD, self.until(|it| input.bytes.is_empty() || it.input.has_room())).await;
        self.state.send_modify(|State { input: stream, .. }| {
            let known = stream.end().checked_sub(input.from).filter(|_| stream.has_room());
            stream.bytes.extend(
                known.and_then(|known| input.bytes.get(known as usize..)).unwrap_or_default(),
            );
            stream.has_ended |= input.ends
                && input.from.checked_add(input.bytes.len() as u64) == Some(stream.end());
        });
        ExecProgress { taken: self.state.borrow().input.end(), ..ExecProgress::default() }
    }

    pub async fn read(&self, offsets: [u64; 2]) -> Result<ExecProgress> {
        *self.heard.lock() = Instant::now();
        self.state.send_modify(|state| {
            state
                .output
                .iter_mut()
                .zip(offsets)
                .for_each(|(stream, offset)| stream.drop_before(offset));
        });
        let _or_tells_nothing =
            timeout(HOLD, self.until(|it| it.unread() > 0 || it.is_complete())).await;
        let (state, mut room) = (self.state.borrow(), READ_BYTES);
        let starts = state.output.each_ref().map(|stream| stream.start);
        ensure!(
            starts == offsets,
            "the next bytes of stdout and stderr have the offsets {starts:?}"
        );
        // Errors go first, so that no flood of output hides them.
        let [stderr, stdout] = [1, 0].map(|at| {
            let bytes = Vec::from_iter(state.output[at].bytes.iter().copied().take(room));
            room -= bytes.len();
            bytes
        });
        let exit_code =
            state.exit_code.filter(|_| state.is_complete() && state.unread() <= READ_BYTES);
        Ok(ExecProgress { taken: state.input.end(), stdout, stderr, exit_code })
    }

    async fn until(&self, holds: impl FnMut(&State) -> bool) {
        drop(self.state.subscribe().wait_for(holds).await);
    }

    async fn until_abandoned(&self) {
        let deadline = || *self.heard.lock() + ABANDONED;
        while deadline() > Instant::now() {
            sleep_until(deadline()).await;
        }
    }

    async fn feed(&self, mut stdin: pipe::Sender) {
        loop {
            self.until(|state| !state.input.bytes.is_empty() || state.input.has_ended).await;
            let bytes = Vec::from(self.state.borrow().input.bytes.clone());
            if bytes.is_empty() {
                break;
            }
            let _it_reads_no_more = stdin.write_all(&bytes).await;
            self.state.send_modify(|it| it.input.drop_before(it.input.start + bytes.len() as u64));
        }
        if self.terminal.is_some() {
            let _it_reads_no_more = stdin.write_all(END_OF_TYPING).await;
        }
    }

    async fn collect(&self, stream: usize, source: Option<pipe::Receiver>) {
        if let Some(mut source) = source {
            let keep = |bytes: &[u8]| {
                self.state.send_modify(|state| state.output[stream].bytes.extend(bytes));
            };
            let to_the_end = async {
                let mut chunk = vec![0; READ_BYTES];
                // A terminal tells of its end with an error.
                while let Ok(length @ 1..) = source.read(&mut chunk).await {
                    keep(&chunk[..length]);
                    self.until(|state| state.output[stream].has_room()).await;
                }
            };
            let last_words = async {
                self.until(|state| state.exit_code.is_some()).await;
                sleep(LAST_WORDS).await;
            };
            tokio::select! {
                biased;
                () = self.until(|state| state.is_killed) => {}
                () = last_words => keep(&left_in(&source)),
                () = to_the_end => {}
            }
        }
        self.state.send_modify(|State { output, is_killed, .. }| {
            output[stream].has_ended = true;
            if *is_killed {
                output[stream].bytes = VecDeque::new();
            }
        });
    }

    async fn supervise(&self, mut helper: Child) {
        let mut sent = State::default().signals();
        let status = loop {
            tokio::select! {
                status = helper.wait() => break status,
                () = self.until(move |state| state.signals() != sent) => {}
            }
            let before = std::mem::replace(&mut sent, self.state.borrow().signals());
            if let Some(pid) = helper.id().and_then(|id| Pid::from_raw(id as i32)) {
                for (signal, _) in sent.into_iter().filter(|it| !before.contains(it)) {
                    let _has_just_ended = rustix::process::kill_process(pid, signal);
                }
            }
        };
        self.state.send_modify(|state| state.exit_code = Some(status.map_or(u8::MAX, number_of)));
    }
}

/// All that the kernel still holds for a slow client, but no endless flood from a daemon.
fn left_in(source: &pipe::Receiver) -> Vec<u8> {
    // A terminal counts only a part of what it holds, which is far less than a buffer.
    let held = rustix::io::ioctl_fionread(source).unwrap_or(0) as usize;
    let (mut bytes, mut length) = (vec![0; held.max(BUFFER_BYTES)], 0);
    while let Ok(more @ 1..) = rustix::io::read(source, &mut bytes[length..]) {
        length += more;
    }
    bytes.truncate(length);
    bytes
}

fn resize(master: &OwnedFd, size: &Terminal) -> rustix::io::Result<()> {
    let size = Winsize { ws_row: size.rows, ws_col: size.columns, ws_xpixel: 0, ws_ypixel: 0 };
    rustix::termios::tcsetwinsize(master, size)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_client_that_reads_only_after_the_end_gets_all_the_output() {
        const LAST_BYTES: usize = 6_000;
        let size = Terminal { term: "vt100".into(), rows: 30, columns: 90 };
        for terminal in [None, Some(&size)] {
            let script =
                format!("head -c {BUFFER_BYTES} /dev/zero; cat; head -c {LAST_BYTES} /dev/zero");
            let mut command = Command::new("sh");
            command.args(["-c", &format!("trap '' USR1; {script}")]);
            let (session, serving) = Session::start(command, terminal).unwrap();
            tokio::spawn(serving);
            session.until(|state| !state.output[0].has_room()).await;
            session.state.send_modify(|state| state.input.has_ended = true);
            session.until(State::is_complete).await;
            assert_eq!(session.state.borrow().unread(), BUFFER_BYTES + LAST_BYTES);
        }
    }
}
