//! Messages on a byte stream: a 32-bit big-endian length, then that many bytes.
//!
//! Buffers grow with the traffic and are given back after it, because a relay holds thousands of
//! connections that are idle almost all the time.

use std::{io, mem};

use bytes::{Buf, BytesMut};
use serde::{Serialize, de::DeserializeOwned};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

/// The largest message. Anything larger, such as a snapshot, must be sent in pieces.
pub const MAX_FRAME_BYTES: usize = 64 << 20;

const HEADER_BYTES: usize = size_of::<u32>();

/// The most that either direction keeps allocated between messages.
const IDLE_BYTES: usize = 1024;

/// The most that is allocated on the word of a length prefix, before the bytes have come.
const READ_AHEAD_BYTES: usize = 256 << 10;

fn invalid(message: String) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, message)
}

fn check_length(length: usize) -> io::Result<usize> {
    if length > MAX_FRAME_BYTES {
        return Err(invalid(format!("a message of {length} bytes is over {MAX_FRAME_BYTES}")));
    }
    Ok(length)
}

/// Decodes a frame that holds one message and no more.
pub fn decode_frame<T: DeserializeOwned>(frame: &[u8]) -> tailbound_codec::Result<T> {
    match tailbound_codec::take(frame)? {
        (message, []) => Ok(message),
        _ => Err(tailbound_codec::Error::Malformed("it is longer than its type".into())),
    }
}

/// The receiving end of a stream of messages.
#[derive(Debug)]
pub struct FrameReader<R> {
    stream: R,
    buffer: BytesMut,
    grown: bool,
    has_passed_over: bool,
}

impl<R: AsyncRead + Unpin> FrameReader<R> {
    /// Reads messages from `stream`.
    pub fn new(stream: R) -> Self {
        Self { stream, buffer: BytesMut::new(), grown: false, has_passed_over: false }
    }

    /// The next message. Safe to cancel, as in `select!`. A closed stream is an `UnexpectedEof`
    /// error, and after any error the connection should be dropped.
    ///
    /// A message of a kind that only a later release knows is passed over.
    pub async fn recv<T: DeserializeOwned>(&mut self) -> io::Result<T> {
        self.recv_by(decode_frame).await
    }

    /// As [`FrameReader::recv`], for a caller that decodes only some of its frames.
    pub async fn recv_by<T>(
        &mut self,
        decode: impl Fn(&[u8]) -> tailbound_codec::Result<T>,
    ) -> io::Result<T> {
        loop {
            match self.recv_with(|frame| Ok(decode(frame))).await? {
                Ok(message) => return Ok(message),
                Err(error @ tailbound_codec::Error::Unknown { .. }) => {
                    if !mem::replace(&mut self.has_passed_over, true) {
                        tracing::warn!("ignoring messages that this release cannot read: {error}");
                    }
                }
                Err(error) => return Err(invalid(format!("a message is malformed: {error}"))),
            }
        }
    }

    pub(crate) async fn recv_with<T>(
        &mut self,
        decode: impl FnOnce(&[u8]) -> io::Result<T>,
    ) -> io::Result<T> {
        let end = self.fill().await?;
        let message = decode(&self.buffer[HEADER_BYTES..end]);
        self.buffer.advance(end);
        if self.buffer.is_empty() && mem::take(&mut self.grown) {
            self.buffer = BytesMut::new();
        }
        message
    }

    /// Reads until the buffer starts with a whole frame, and gives that frame's size.
    async fn fill(&mut self) -> io::Result<usize> {
        loop {
            let end = match self.buffer.first_chunk() {
                Some(header) => HEADER_BYTES + check_length(u32::from_be_bytes(*header) as usize)?,
                None => IDLE_BYTES,
            };
            if self.buffer.len() >= end {
                return Ok(end);
            }
            self.buffer.reserve((end - self.buffer.len()).min(READ_AHEAD_BYTES));
            self.grown |= self.buffer.capacity() > IDLE_BYTES;
            if self.stream.read_buf(&mut self.buffer).await? == 0 {
                let message = "the peer closed the connection";
                return Err(io::Error::new(io::ErrorKind::UnexpectedEof, message));
            }
        }
    }
}

/// The sending end of a stream of messages.
#[derive(Debug)]
pub struct FrameWriter<W> {
    stream: W,
    buffer: Vec<u8>,
    written: usize,
}

impl<W: AsyncWrite + Unpin> FrameWriter<W> {
    /// Writes messages to `stream`.
    pub fn new(stream: W) -> Self {
        Self { stream, buffer: Vec::new(), written: 0 }
    }

    /// Adds a message to the next [`FrameWriter::flush`], so that many share one write. On an
    /// error nothing is added.
    pub fn queue<T: Serialize + ?Sized>(&mut self, message: &T) -> io::Result<()> {
        self.queue_with(|buffer| Ok(tailbound_codec::try_append(message, buffer)?))
    }

    /// The same for a message that is encoded already.
    pub fn queue_encoded(&mut self, message: &[u8]) -> io::Result<()> {
        self.queue_with(|buffer| io::Write::write_all(buffer, message))
    }

    pub(crate) fn queue_with(
        &mut self,
        encode: impl FnOnce(&mut Vec<u8>) -> io::Result<()>,
    ) -> io::Result<()> {
        let start = self.buffer.len();
        self.buffer.extend([0; HEADER_BYTES]);
        let length = encode(&mut self.buffer)
            .and_then(|()| check_length(self.buffer.len() - start - HEADER_BYTES))
            .inspect_err(|_| self.buffer.truncate(start))?;
        self.buffer[start..][..HEADER_BYTES].copy_from_slice(&(length as u32).to_be_bytes());
        Ok(())
    }

    /// How many bytes await a flush.
    pub fn queued_bytes(&self) -> usize {
        self.buffer.len() - self.written
    }

    /// Writes everything queued. Waits while the peer is not reading. Safe to cancel: the next
    /// flush carries on from the same byte.
    pub async fn flush(&mut self) -> io::Result<()> {
        while self.queued_bytes() > 0 {
            match self.stream.write(&self.buffer[self.written..]).await? {
                0 => return Err(io::ErrorKind::WriteZero.into()),
                written => self.written += written,
            }
        }
        self.written = 0;
        self.buffer.clear();
        self.buffer.shrink_to(IDLE_BYTES);
        self.stream.flush().await
    }

    /// Queues one message and flushes.
    pub async fn send<T: Serialize + ?Sized>(&mut self, message: &T) -> io::Result<()> {
        self.queue(message)?;
        self.flush().await
    }
}
