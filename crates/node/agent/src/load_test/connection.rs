//! One HTTP/1.1 connection that never blocks, with at most one request on it.

use std::{
    io::{self, ErrorKind, Read, Write},
    net::{SocketAddr, TcpStream},
    time::Duration,
};

use httparse::Status;
use rustix::{
    event::{PollFd, PollFlags},
    io::Errno,
    net::{self, AddressFamily, SocketFlags, SocketType, sockopt},
};

/// The longest head of an answer, or line of its chunks.
const MAX_HEAD: usize = 64 << 10;

/// A whole answer.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(super) struct Answer {
    pub(super) status: u16,
    pub(super) keep_alive: bool,
}

/// What is to be read next.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
enum Part {
    #[default]
    Head,
    Body(u64),
    ChunkSize,
    /// With its line's end.
    Chunk(u64),
    Trailers,
    UntilClosed,
}

/// Finds where an answer ends, and keeps none of its body.
#[derive(Debug, Default)]
struct Parser {
    unread: Vec<u8>,
    part: Part,
    answer: Answer,
}

fn not_http(error: impl std::fmt::Display) -> io::Error {
    io::Error::other(format!("the answer is not HTTP/1.1: {error}"))
}

impl Parser {
    fn feed(&mut self, bytes: &[u8]) -> io::Result<Option<Answer>> {
        self.unread.extend_from_slice(bytes);
        loop {
            let skip = |left: u64| left.min(self.unread.len() as u64);
            let (used, next) = match self.part {
                Part::Body(0) => {
                    self.unread.clear();
                    self.part = Part::Head;
                    return Ok(Some(self.answer));
                }
                Part::Chunk(0) => (0, Part::ChunkSize),
                _ if self.unread.is_empty() => return Ok(None),
                Part::Body(left) => (skip(left) as usize, Part::Body(left - skip(left))),
                Part::Chunk(left) => (skip(left) as usize, Part::Chunk(left - skip(left))),
                Part::UntilClosed => (self.unread.len(), Part::UntilClosed),
                _ => match self.line()? {
                    Status::Complete(found) => found,
                    Status::Partial if self.unread.len() > MAX_HEAD => {
                        return Err(not_http("too long"));
                    }
                    Status::Partial => return Ok(None),
                },
            };
            self.unread.drain(..used);
            self.part = next;
        }
    }

    /// Reads one of the parts that are text.
    fn line(&mut self) -> io::Result<Status<(usize, Part)>> {
        let mut headers = [httparse::EMPTY_HEADER; 128];
        let found = match self.part {
            Part::ChunkSize => match httparse::parse_chunk_size(&self.unread).map_err(not_http)? {
                Status::Complete((used, 0)) => (used, Part::Trailers),
                Status::Complete((used, size)) => (used, Part::Chunk(size.saturating_add(2))),
                Status::Partial => return Ok(Status::Partial),
            },
            Part::Trailers => {
                match httparse::parse_headers(&self.unread, &mut headers).map_err(not_http)? {
                    Status::Complete((used, _)) => (used, Part::Body(0)),
                    Status::Partial => return Ok(Status::Partial),
                }
            }
            _ => {
                let mut head = httparse::Response::new(&mut headers);
                let Status::Complete(used) = head.parse(&self.unread).map_err(not_http)? else {
                    return Ok(Status::Partial);
                };
                let value = |name: &str| {
                    let header = head.headers.iter().find(|it| it.name.eq_ignore_ascii_case(name));
                    Some(str::from_utf8(header?.value).ok()?.trim())
                };
                let status = head.code.unwrap_or_default();
                let body = match (status, value("content-length")) {
                    (100..200, _) => Part::Head,
                    (204 | 304, _) => Part::Body(0),
                    _ if value("transfer-encoding").is_some() => Part::ChunkSize,
                    (_, Some(length)) => Part::Body(length.parse().map_err(not_http)?),
                    (_, None) => Part::UntilClosed,
                };
                let stays = value("connection").map(|it| !it.eq_ignore_ascii_case("close"));
                let keep_alive =
                    stays.unwrap_or(head.version == Some(1)) && body != Part::UntilClosed;
                self.answer = Answer { status, keep_alive };
                (used, body)
            }
        };
        Ok(Status::Complete(found))
    }
}

pub(super) struct Connection {
    stream: TcpStream,
    /// How much of the request has been written.
    sent: usize,
    parser: Parser,
    reused: bool,
}

impl Connection {
    pub(super) fn open(address: SocketAddr) -> io::Result<Self> {
        let family = if address.is_ipv4() { AddressFamily::INET } else { AddressFamily::INET6 };
        let flags = SocketFlags::NONBLOCK | SocketFlags::CLOEXEC;
        let stream = TcpStream::from(net::socket_with(family, SocketType::STREAM, flags, None)?);
        // Otherwise closed connections would linger, and use up the ports of the host's other tasks.
        sockopt::set_socket_linger(&stream, Some(Duration::ZERO))?;
        match net::connect(&stream, &address) {
            Ok(()) | Err(Errno::INPROGRESS) => {
                Ok(Self { stream, sent: 0, parser: Parser::default(), reused: false })
            }
            Err(error) => Err(error.into()),
        }
    }

    pub(super) fn interest(&self, request: &[u8]) -> PollFd<'_> {
        PollFd::new(
            &self.stream,
            if self.sent < request.len() { PollFlags::OUT } else { PollFlags::IN },
        )
    }

    /// Whether a failure may only mean that the server had closed the connection while it was idle.
    pub(super) fn may_be_stale(&self) -> bool {
        self.reused && self.parser.part == Part::Head && self.parser.unread.is_empty()
    }

    /// Writes what it can of `request`, or reads what has come of its answer into `scratch`.
    pub(super) fn advance(
        &mut self,
        request: &[u8],
        scratch: &mut [u8],
    ) -> io::Result<Option<Answer>> {
        let progress = match &request[self.sent..] {
            [] => self.stream.read(scratch).and_then(|read| match (read, self.parser.part) {
                (0, Part::UntilClosed) => Ok(Some(self.parser.answer)),
                (0, _) => Err(io::Error::other("the connection was closed with no whole answer")),
                _ => self.parser.feed(&scratch[..read]),
            }),
            unsent => self.stream.write(unsent).map(|written| self.sent += written).map(|()| None),
        };
        match progress {
            Err(error) if error.kind() == ErrorKind::WouldBlock => Ok(None),
            Ok(Some(answer)) => {
                (self.sent, self.reused) = (0, true);
                Ok(Some(answer))
            }
            other => other,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_answer_ends_at_its_last_byte_however_it_is_framed_or_split() {
        for (text, status, keep_alive) in [
            ("HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\nok", 200, true),
            ("HTTP/1.0 404 No\r\ncontent-length: 0\r\n\r\n", 404, false),
            (
                "HTTP/1.1 103 Hints\r\n\r\nHTTP/1.1 204 None\r\nConnection: Close\r\n\r\n",
                204,
                false,
            ),
            (
                "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n3\r\n0\r\n\r\n0\r\nA: b\r\n\r\n",
                200,
                true,
            ),
        ] {
            for size in [1, 7, 999] {
                let mut parser = Parser::default();
                let found: Vec<_> =
                    text.as_bytes().chunks(size).map(|it| parser.feed(it).unwrap()).collect();
                let (last, earlier) = found.split_last().unwrap();
                assert_eq!(*last, Some(Answer { status, keep_alive }), "{text}");
                assert!(earlier.iter().all(Option::is_none), "{text}");
            }
        }
        assert!(Parser::default().feed(b"-ERR unknown command\r\n").is_err());
    }
}
