//! The head of an HTTP answer, for the clients that manage their own sockets.

use std::io;

/// How an exchange ended.
pub(crate) struct Answer {
    pub(crate) status: u16,
    pub(crate) keep_alive: bool,
}

/// Once the head is whole: the answer, and the bytes of its body that are still to come.
pub(crate) fn parse_head(received: &[u8]) -> io::Result<Option<(Answer, usize)>> {
    let mut headers = [httparse::EMPTY_HEADER; 32];
    let mut response = httparse::Response::new(&mut headers);
    let httparse::Status::Complete(used) = response.parse(received).map_err(io::Error::other)?
    else {
        return Ok(None);
    };
    let header = |name: &str| {
        let found = response.headers.iter().find(|header| header.name.eq_ignore_ascii_case(name));
        str::from_utf8(found?.value).ok()
    };
    let length = header("content-length").and_then(|length| length.parse::<usize>().ok());
    // Without a length the answer counts from its head, and the connection cannot be used again.
    let keep_alive = length.is_some()
        && response.version == Some(1)
        && !header("connection").is_some_and(|value| value.eq_ignore_ascii_case("close"));
    let answer = Answer { status: response.code.unwrap_or(u16::MAX), keep_alive };
    Ok(Some((answer, length.unwrap_or(0).saturating_sub(received.len() - used))))
}
