//! One keep-alive connection that never blocks, with at most one request on it.

use std::{
    io::{self, ErrorKind, Read, Write},
    net::{SocketAddr, TcpStream},
};

use rustix::{
    event::{PollFd, PollFlags},
    io::Errno,
    net::{self, AddressFamily, SocketFlags, SocketType},
};

use crate::http::{Answer, parse_head};

pub(super) struct Connection {
    stream: TcpStream,
    unsent: Vec<u8>,
    head: Vec<u8>,
    /// Set once the head is read, with the bytes of body still to come.
    body: Option<(Answer, usize)>,
    reused: bool,
}

impl Connection {
    pub(super) fn open(address: SocketAddr) -> io::Result<Self> {
        let family = if address.is_ipv4() { AddressFamily::INET } else { AddressFamily::INET6 };
        let flags = SocketFlags::NONBLOCK | SocketFlags::CLOEXEC;
        let stream = TcpStream::from(net::socket_with(family, SocketType::STREAM, flags, None)?);
        stream.set_nodelay(true)?;
        match net::connect(&stream, &address) {
            Ok(()) | Err(Errno::INPROGRESS) => {
                Ok(Self { stream, unsent: Vec::new(), head: Vec::new(), body: None, reused: false })
            }
            Err(error) => Err(error.into()),
        }
    }

    pub(super) fn ask(&mut self, host: &str, key: u64) {
        self.head.clear();
        self.unsent = format!("GET /key/{key} HTTP/1.1\r\nHost: {host}\r\n\r\n").into_bytes();
    }

    pub(super) fn interest(&self) -> PollFd<'_> {
        PollFd::new(
            &self.stream,
            if self.unsent.is_empty() { PollFlags::IN } else { PollFlags::OUT },
        )
    }

    /// Whether a failure may only mean that the server had closed the connection while it was idle.
    pub(super) fn may_be_stale(&self) -> bool {
        self.reused && self.head.is_empty()
    }

    /// Writes or reads what it can, with `scratch` as the buffer.
    pub(super) fn advance(&mut self, scratch: &mut [u8]) -> io::Result<Option<Answer>> {
        let progress = if self.unsent.is_empty() { self.read(scratch) } else { self.write() };
        match progress {
            Err(error) if error.kind() == ErrorKind::WouldBlock => Ok(None),
            other => other,
        }
    }

    fn write(&mut self) -> io::Result<Option<Answer>> {
        let written = self.stream.write(&self.unsent)?;
        self.unsent.drain(..written);
        Ok(None)
    }

    fn read(&mut self, scratch: &mut [u8]) -> io::Result<Option<Answer>> {
        let read = self.stream.read(scratch)?;
        if read == 0 {
            return Err(ErrorKind::UnexpectedEof.into());
        }
        if let Some((_, left)) = &mut self.body {
            *left = left.saturating_sub(read);
        } else {
            self.head.extend_from_slice(&scratch[..read]);
            self.body = parse_head(&self.head)?;
        }
        let answer = self.body.take_if(|(_, left)| *left == 0).map(|(answer, _)| answer);
        self.reused |= answer.is_some();
        Ok(answer)
    }
}
