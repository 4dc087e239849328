//! Runs a client command as a user would.

use std::{
    fs::File,
    io::{Read, Write},
    os::fd::OwnedFd,
    process::{Child, Command, Stdio},
};

use rustix::{
    process::{Pid, Signal},
    pty::OpenptFlags,
    termios::{LocalModes, Winsize, tcgetattr, tcsetwinsize},
};
use serde_json::Value;
use tailbound_devcluster::Cluster;

use super::eventually;

#[derive(Debug)]
pub struct Ran {
    pub code: i32,
    pub out: String,
    pub err: String,
}

impl Ran {
    #[track_caller]
    pub fn exits(self, code: i32) -> Self {
        assert_eq!(self.code, code, "{self:#?}");
        self
    }

    #[track_caller]
    pub fn says(self, text: &str) -> Self {
        assert!(self.out.contains(text) || self.err.contains(text), "no {text:?} in {self:#?}");
        self
    }

    #[track_caller]
    pub fn json(self) -> Value {
        serde_json::from_str(&self.out).unwrap_or_else(|_| panic!("no JSON in {self:#?}"))
    }
}

pub fn run(mut command: Command, line: &str, input: impl AsRef<[u8]>) -> Ran {
    command.args(line.split_terminator(' ')).stdin(Stdio::piped()).stdout(Stdio::piped());
    let mut child = command.stderr(Stdio::piped()).spawn().unwrap();
    let (mut stdin, input) = (child.stdin.take().unwrap(), input.as_ref().to_vec());
    std::thread::spawn(move || stdin.write_all(&input));
    let output = child.wait_with_output().unwrap();
    let text = |bytes| String::from_utf8(bytes).unwrap();
    Ran { code: output.status.code().unwrap(), out: text(output.stdout), err: text(output.stderr) }
}

/// `tailbound exec`, of a shell's script.
pub fn exec(cluster: &Cluster, job: &str, script: &str) -> Command {
    let mut command = cluster.command();
    command.args(["exec", job, "--", "sh", "-c", script]);
    command
}

const TERMINAL_FLAGS: OpenptFlags =
    OpenptFlags::RDWR.union(OpenptFlags::NOCTTY).union(OpenptFlags::CLOEXEC);

/// A client command that is under way.
pub struct Going {
    process: Child,
    input: File,
    output: File,
    seen: Vec<u8>,
}

impl Going {
    const SIZE: Winsize = Winsize { ws_row: 30, ws_col: 90, ws_xpixel: 0, ws_ypixel: 0 };

    /// For [`Self::try_terminal`].
    pub const TERMINAL_SCRIPT: &str = "trap 'echo is $(stty size)' WINCH; echo was $(stty size) $TERM; \
        until read line; do :; done; echo got $line; exec cat";

    pub fn piped(mut command: Command) -> Self {
        let ((stdin, input), (output, stdout)) =
            (std::io::pipe().unwrap(), std::io::pipe().unwrap());
        Self::start(command.stdin(stdin).stdout(stdout), input.into(), output.into())
    }

    fn start(command: &mut Command, input: OwnedFd, output: OwnedFd) -> Self {
        rustix::io::ioctl_fionbio(&output, true).unwrap();
        Self {
            process: command.spawn().unwrap(),
            input: input.into(),
            output: output.into(),
            seen: Vec::new(),
        }
    }

    /// Starts it at a vt100 of 30 rows and 90 columns, whose end is returned too.
    pub fn at_terminal(mut command: Command) -> (Self, OwnedFd) {
        let master = rustix::pty::openpt(TERMINAL_FLAGS).unwrap();
        rustix::pty::unlockpt(&master).unwrap();
        let theirs = || rustix::pty::ioctl_tiocgptpeer(&master, TERMINAL_FLAGS).unwrap();
        tcsetwinsize(&master, Self::SIZE).unwrap();
        command.stdin(theirs()).stdout(theirs()).env("TERM", "vt100");
        let ours = || master.try_clone().unwrap();
        (Self::start(&mut command, ours(), ours()), master)
    }

    /// Resizes a terminal, and types a line and Ctrl-C at it.
    pub async fn try_terminal(command: Command) {
        let (mut going, master) = Self::at_terminal(command);
        going.until("was 30 90 vt100").await;
        tcsetwinsize(&master, Winsize { ws_row: 40, ..Self::SIZE }).unwrap();
        going.signal(Signal::WINCH);
        going.until("is 40 90").await;
        going.types("it\r");
        going.until("got it").await;
        going.types("echo\r");
        going.until("echo\r\necho").await;
        going.types("\x03");
        assert_eq!(going.exit_code().await, 130);
        let theirs = rustix::pty::ioctl_tiocgptpeer(&master, TERMINAL_FLAGS).unwrap();
        assert!(tcgetattr(theirs).unwrap().local_modes.contains(LocalModes::ECHO));
    }

    pub fn types(&mut self, text: &str) {
        self.input.write_all(text.as_bytes()).unwrap();
    }

    pub fn signal(&self, signal: Signal) {
        rustix::process::kill_process(Pid::from_child(&self.process), signal).unwrap();
    }

    /// Waits for `text`, and returns all the output so far.
    pub async fn until(&mut self, text: &str) -> String {
        eventually(text, async || {
            let _would_block = self.output.read_to_end(&mut self.seen);
            Some(String::from_utf8_lossy(&self.seen).into_owned())
                .filter(|seen| seen.contains(text))
        })
        .await
    }

    pub async fn exit_code(mut self) -> i32 {
        eventually("the command's end", async || self.process.try_wait().unwrap())
            .await
            .code()
            .unwrap()
    }
}

impl Drop for Going {
    fn drop(&mut self) {
        drop(self.process.kill().and_then(|()| self.process.wait()));
        if std::thread::panicking() {
            eprintln!("the command printed {:?}", String::from_utf8_lossy(&self.seen));
        }
    }
}
