//! Idle sockets that have nothing to do with the service.

use std::{
    net::{Ipv4Addr, TcpListener, TcpStream},
    process::{Child, Command, Stdio},
    thread,
};

use anyhow::{Context, Result};

/// The sockets of one process, which is under the usual hard limit on open files.
const HELD: u64 = 16_000;

/// Processes that hold this many idle sockets between them.
pub fn gather(sockets: u64) -> Result<Vec<Helper>> {
    (0..sockets.div_ceil(HELD)).map(|n| Helper::start(&["hold", &n.to_string()])).collect()
}

/// The work of the `nth` of those.
pub fn hold(nth: u8) -> Result<()> {
    tailbound_transport::daemon::raise_file_limit()?;
    let listener = TcpListener::bind((Ipv4Addr::new(127, 1, 0, nth + 1), 6000))?;
    let pair = |_| Ok((TcpStream::connect(listener.local_addr()?)?, listener.accept()?));
    let _held = (0..HELD / 2).map(pair).collect::<Result<Vec<_>>>()?;
    println!();
    loop {
        thread::park();
    }
}

/// This program in another role, until it is dropped.
pub struct Helper(Child);

impl Helper {
    /// Returns once it has printed a line.
    fn start(arguments: &[&str]) -> Result<Self> {
        let mut command = Command::new(std::env::current_exe()?);
        let mut helper = Self(command.args(arguments).stdout(Stdio::piped()).spawn()?);
        std::io::Read::read_exact(helper.0.stdout.as_mut().context("a pipe")?, &mut [0])?;
        Ok(helper)
    }
}

impl Drop for Helper {
    fn drop(&mut self) {
        let _gone = self.0.kill().and_then(|()| self.0.wait());
    }
}
