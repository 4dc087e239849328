//! Posting to one URL over one kept-alive connection, with two system calls for each request.
//!
//! An HTTP library also waits for each answer, which doubles a source's wake-ups. With 12,000 sources
//! in a benchmark, that decides how many machines it needs.

use std::{
    io::{self, ErrorKind, IoSlice, Read, Write},
    net::TcpStream,
    time::Duration,
};

use anyhow::Context;

use crate::http::parse_head;

pub(super) struct Poster {
    authority: String,
    /// A request up to the value of its last header, the length.
    head: String,
    timeout: Duration,
    /// Absent after any failure.
    stream: Option<TcpStream>,
}

impl Poster {
    /// `headers` is whole lines.
    pub fn new(url: &str, headers: &str, timeout: Duration) -> anyhow::Result<Self> {
        let rest = url.strip_prefix("http://").with_context(|| format!("{url} is not http://"))?;
        let (host, path) = rest.split_once('/').unwrap_or((rest, ""));
        let head = format!("POST /{path} HTTP/1.1\r\nhost: {host}\r\n{headers}content-length: ");
        let authority = if host.contains(':') { host.into() } else { format!("{host}:80") };
        Ok(Self { authority, head, timeout, stream: None })
    }

    /// Sends a request whose body is these parts in a row.
    pub fn send(&mut self, [first, second]: [&[u8]; 2]) -> io::Result<()> {
        let mut stream = self.stream.take().map_or_else(|| self.connect(), Ok)?;
        let length = format!("{}\r\n\r\n", first.len() + second.len());
        let mut parts = [self.head.as_bytes(), length.as_bytes(), first, second].map(IoSlice::new);
        let mut unsent = &mut parts[..];
        while !unsent.is_empty() {
            match stream.write_vectored(unsent) {
                Err(error) if error.kind() == ErrorKind::Interrupted => {}
                written => IoSlice::advance_slices(&mut unsent, written?),
            }
        }
        self.stream = Some(stream);
        Ok(())
    }

    /// Waits for the status of the request that was sent last.
    pub fn status(&mut self) -> io::Result<u16> {
        let mut stream = self.stream.take().ok_or(ErrorKind::NotConnected)?;
        let (mut head, mut scratch) = (Vec::new(), [0; 512]);
        let (answer, body_left) = loop {
            match stream.read(&mut scratch) {
                Err(error) if error.kind() == ErrorKind::Interrupted => continue,
                Ok(0) => return Err(ErrorKind::UnexpectedEof.into()),
                read => head.extend(&scratch[..read?]),
            }
            if let Some(parsed) = parse_head(&head)? {
                break parsed;
            }
        };
        io::copy(&mut (&stream).take(body_left as u64), &mut io::sink())?;
        self.stream = answer.keep_alive.then_some(stream);
        Ok(answer.status)
    }

    fn connect(&self) -> io::Result<TcpStream> {
        let stream = TcpStream::connect(&self.authority)?;
        stream.set_nodelay(true)?;
        stream.set_read_timeout(Some(self.timeout))?;
        stream.set_write_timeout(Some(self.timeout))?;
        Ok(stream)
    }
}
