//! HTTP/1.1 with keep-alive and no request bodies, on a blocking thread for each connection.

use std::{
    io::{self, Read, Write},
    net::{TcpListener, TcpStream},
    sync::Arc,
    thread,
    time::Duration,
};

use super::handler::Handler;

/// Connections past this are closed at once.
const MAX_CONNECTIONS: usize = 1000;
const MAX_HEAD_BYTES: usize = 8192;
const STACK_BYTES: usize = 128 << 10;
/// A client that stops reading must not hold up a stop for ever.
const WRITE_TIMEOUT: Duration = Duration::from_secs(5);

pub(super) fn serve(listener: &TcpListener, handler: &Arc<Handler>) {
    let mut refused = 0u64;
    for stream in listener.incoming() {
        let started = stream.and_then(|stream| {
            if Arc::strong_count(handler) > MAX_CONNECTIONS {
                return Err(io::Error::other("too many connections"));
            }
            let handler = Arc::clone(handler);
            thread::Builder::new().stack_size(STACK_BYTES).spawn(move || converse(stream, &handler))
        });
        if let Err(error) = started {
            refused += 1;
            if refused.is_power_of_two() {
                tracing::warn!("turned {refused} connections away so far: {error}");
            }
            thread::sleep(Duration::from_millis(10));
        }
    }
}

fn converse(mut stream: TcpStream, handler: &Handler) -> io::Result<()> {
    stream.set_nodelay(true)?;
    stream.set_write_timeout(Some(WRITE_TIMEOUT))?;
    let (mut input, mut filled) = ([0; MAX_HEAD_BYTES], 0);
    let mut output = Vec::new();
    loop {
        let mut headers = [httparse::EMPTY_HEADER; 64];
        let mut request = httparse::Request::new(&mut headers);
        let parsed = request.parse(&input[..filled]).map_err(io::Error::other)?;
        let httparse::Status::Complete(used) = parsed else {
            match stream.read(&mut input[filled..])? {
                0 => return Ok(()),
                read => filled += read,
            }
            continue;
        };

        let _in_hand = handler.busy.read();
        let (status, body) =
            handler.answer(request.method.unwrap_or(""), request.path.unwrap_or(""));
        let close = handler.is_stopping() || wants_close(&request);
        let connection = if close { "Connection: close\r\n" } else { "" };
        output.clear();
        write!(output, "HTTP/1.1 {status}\r\n{connection}Content-Length: {}\r\n\r\n", body.len())?;
        output.extend_from_slice(body);
        stream.write_all(&output)?;
        if close {
            return Ok(());
        }
        input.copy_within(used..filled, 0);
        filled -= used;
    }
}

fn wants_close(request: &httparse::Request) -> bool {
    request.version == Some(0)
        || request.headers.iter().any(|header| {
            header.name.eq_ignore_ascii_case("connection")
                && header.value.eq_ignore_ascii_case(b"close")
        })
}
