//! `exec`.

use std::{
    convert::Infallible,
    io::{self, IsTerminal, Read},
    process::ExitCode,
    time::{Duration, Instant},
};

use rustix::termios::{self, OptionalActions, Termios};
use tailbound_client::{
    Client, Error,
    api::{ExecInput, ExecRead, MAX_EXEC_INPUT_BYTES, NewExec, Terminal},
};
use tailbound_model::{JobRef, TaskId};
use tokio::{
    io::{AsyncWrite, AsyncWriteExt},
    signal::unix::{SignalKind, signal},
    sync::mpsc,
    time::{sleep, timeout},
};

use super::Reading;
use crate::{
    failure::{Exit, Failure, Outcome},
    terminal::{DIM, Text, note, say_json},
};

/// As long as a host keeps a session that it hears nothing of.
const OUTAGE_PATIENCE: Duration = Duration::from_secs(30);
const RETRY_PAUSE: Duration = Duration::from_millis(200);
/// Keeps the session while a slow reader holds the output up.
const KEEPALIVE: Duration = Duration::from_secs(5);
/// For telling the host that the command is no longer wanted.
const FAREWELL: Duration = Duration::from_secs(2);

#[derive(clap::Args)]
pub struct Exec {
    /// The job
    job: JobRef,
    /// The task to run it in [default: the first that is ready, or else that runs]
    #[arg(long, value_name = "ID")]
    task: Option<u64>,
    /// Ignored, so that kubectl's `exec -it` works
    #[arg(short = 'i', short_alias = 't', hide = true, action = clap::ArgAction::Count)]
    _interactive: u8,
    #[command(flatten)]
    reading: Reading,
    /// The program and its arguments, after --
    #[arg(required = true, trailing_var_arg = true)]
    command: Vec<String>,
}

impl Exec {
    pub async fn run(self) -> Outcome<ExitCode> {
        let super::Session { client, json, .. } = self.reading.connect()?;
        let terminal = own_terminal().filter(|_| !json);
        let wanted = NewExec { command: self.command, task: self.task.map(TaskId), terminal };
        let started =
            client.exec(self.job.as_str(), &wanted).await.map_err(|error| match error {
                Error::Unknown { cause, .. } => {
                    lost(format!("the command may have started: {cause}"))
                }
                error => error.into(),
            })?;
        let remote = Remote { client, job: self.job, session: started.session };
        if json {
            let (mut stdout, mut stderr) = (Vec::new(), Vec::new());
            let code = remote.attend(&mut stdout, &mut stderr).await?;
            let [stdout, stderr] = [&stdout, &stderr].map(|bytes| String::from_utf8_lossy(bytes));
            let (task, host) = (started.task, started.host);
            say_json(
                &serde_json::json!({"task": task, "host": host, "exit_code": code, "stdout": stdout, "stderr": stderr}),
            );
            return Ok(code.into());
        }
        let _until_the_end = wanted
            .terminal
            .map(|_| {
                note(Text::styled(DIM, format!("In task {} on {}", started.task, started.host)));
                RawMode::enter()
            })
            .transpose()?;
        Ok(remote.attend(tokio::io::stdout(), tokio::io::stderr()).await?.into())
    }
}

fn own_terminal() -> Option<Terminal> {
    let size = termios::tcgetwinsize(io::stdout()).ok().filter(|_| io::stdin().is_terminal())?;
    let term = std::env::var("TERM").unwrap_or_else(|_| "xterm".into());
    Some(Terminal { term, rows: size.ws_row, columns: size.ws_col })
}

/// Sends every key to the command, Ctrl-C too, until it is dropped.
struct RawMode(Termios);

impl RawMode {
    fn enter() -> io::Result<Self> {
        let usual = termios::tcgetattr(io::stdin())?;
        let mut raw = usual.clone();
        raw.make_raw();
        termios::tcsetattr(io::stdin(), OptionalActions::Now, &raw)?;
        Ok(Self(usual))
    }
}

impl Drop for RawMode {
    fn drop(&mut self) {
        let _has_hung_up = termios::tcsetattr(io::stdin(), OptionalActions::Now, &self.0);
    }
}

/// A command that has been started.
struct Remote {
    client: Client,
    job: JobRef,
    session: String,
}

impl Remote {
    /// Returns the command's exit code, or that of the signal which ended this program first.
    async fn attend(
        &self,
        stdout: impl AsyncWrite + Unpin,
        stderr: impl AsyncWrite + Unpin,
    ) -> Outcome<u8> {
        let cut_short = tokio::select! {
            exit = self.receive(stdout, stderr) => match exit? {
                Ok(code) => return Ok(code),
                Err(error) if error.kind() == io::ErrorKind::BrokenPipe => Ok(SignalKind::pipe()),
                Err(error) => Err(Failure::new(Exit::OutputLost, "output", format!("cannot write the output: {error}"))),
            },
            Err(failure) = self.send_input() => Err(failure),
            signal = self.pass_signals() => signal,
        };
        let _or_it_is_abandoned =
            timeout(FAREWELL, self.send(ExecInput { kill: true, ..Default::default() })).await;
        Ok(128 + cut_short?.as_raw_value() as u8)
    }

    async fn receive(
        &self,
        mut stdout: impl AsyncWrite + Unpin,
        mut stderr: impl AsyncWrite + Unpin,
    ) -> Outcome<io::Result<u8>> {
        let mut read =
            ExecRead { session: self.session.clone(), stdout_offset: 0, stderr_offset: 0 };
        loop {
            let output =
                patiently(async || self.client.exec_output(self.job.as_str(), &read).await).await?;
            read.stdout_offset += output.stdout.len() as u64;
            read.stderr_offset += output.stderr.len() as u64;
            let print = async {
                stdout.write_all(&output.stdout).await?;
                stdout.flush().await?;
                stderr.write_all(&output.stderr).await?;
                stderr.flush().await.map(|()| output.exit_code)
            };
            if let Some(end) = print.await.transpose() {
                return Ok(end);
            }
        }
    }

    async fn send_input(&self) -> Outcome<Infallible> {
        let (mut chunks, mut offset) = (read_input(), 0);
        loop {
            let mut stdin = chunks.recv().await.transpose()?.unwrap_or_default();
            let end = stdin.is_empty();
            if end {
                self.send(ExecInput { offset, end, ..Default::default() }).await?;
                return std::future::pending().await;
            }
            while !stdin.is_empty() {
                let taken = self
                    .send(ExecInput { offset, stdin: stdin.clone(), ..Default::default() })
                    .await?;
                stdin.drain(..stdin.len().min(taken.saturating_sub(offset) as usize));
                offset = taken;
            }
        }
    }

    /// Passes on the first Ctrl-C and the terminal's size. Returns any signal that ends the session.
    async fn pass_signals(&self) -> Outcome<SignalKind> {
        let (mut interrupt, mut resize) =
            (signal(SignalKind::interrupt())?, signal(SignalKind::window_change())?);
        let passing = async {
            let mut interrupts = 0;
            loop {
                tokio::select! {
                    _ = interrupt.recv() => interrupts += 1,
                    _ = resize.recv() => {}
                    () = sleep(KEEPALIVE) => {}
                }
                self.send(ExecInput { interrupts, terminal: own_terminal(), ..Default::default() })
                    .await?;
            }
        };
        let after = async |count: u32, kind: SignalKind| {
            let mut signals = signal(kind)?;
            for _ in 0..count {
                signals.recv().await;
            }
            Ok(kind)
        };
        tokio::select! {
            failure = passing => failure,
            kind = after(2, SignalKind::interrupt()) => kind,
            kind = after(1, SignalKind::terminate()) => kind,
            kind = after(1, SignalKind::hangup()) => kind,
        }
    }

    /// Returns how much input the host has taken.
    async fn send(&self, input: ExecInput) -> Outcome<u64> {
        let input = ExecInput { session: self.session.clone(), ..input };
        Ok(patiently(async || self.client.exec_input(self.job.as_str(), &input).await)
            .await?
            .offset)
    }
}

/// Repeats a request through an election, or a host's change of relay.
async fn patiently<T>(request: impl AsyncFn() -> Result<T, Error>) -> Outcome<T> {
    let began = Instant::now();
    loop {
        match request().await {
            Err(Error::Unavailable(_)) if began.elapsed() < OUTAGE_PATIENCE => {
                sleep(RETRY_PAUSE).await
            }
            answer => {
                return answer.map_err(|error| lost(format!("lost track of the command: {error}")));
            }
        }
    }
}

fn lost(message: String) -> Failure {
    Failure::new(Exit::Unknown, "unknown", message)
}

/// On a thread that nothing waits for, since the input may never end.
fn read_input() -> mpsc::Receiver<io::Result<Vec<u8>>> {
    let (sender, chunks) = mpsc::channel(1);
    std::thread::spawn(move || {
        let mut buffer = vec![0; MAX_EXEC_INPUT_BYTES];
        loop {
            let chunk = match io::stdin().read(&mut buffer) {
                Ok(0) => return,
                Err(error) if error.kind() == io::ErrorKind::Interrupted => continue,
                read => read.map(|length| buffer[..length].to_vec()),
            };
            if sender.blocking_send(chunk).is_err() {
                return;
            }
        }
    });
    chunks
}
