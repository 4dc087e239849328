//! An HTTP client and service that do as little as they can.

use std::{
    fs::File,
    io::{Read, Write},
    net::{SocketAddr, TcpListener, TcpStream},
    thread,
    time::{Duration, Instant},
};

use anyhow::Result;

use crate::network;

const THREADS: u64 = 4;
const CONNECTIONS: u64 = 64;

const REQUEST: &[u8] = b"GET /items/12345?fields=name,price HTTP/1.1\r\nHost: shop.example\r\n\
    User-Agent: storefront/2.14.1\r\nAccept: application/json\r\nAccept-Encoding: gzip\r\n\
    traceparent: 00-0af7651916cd43dd8448eb211c80319c-b7ad6b7169203331-01\r\n\r\n";
const HEAD: &[u8] = b"HTTP/1.1 200 OK\r\nDate: Wed, 06 Jan 2027 12:00:00 GMT\r\n\
    Content-Type: application/json\r\nContent-Length: 200\r\n\r\n";
const REPLY_BYTES: usize = HEAD.len() + 200;

pub fn serve(port: u16) -> Result<()> {
    let listener = TcpListener::bind(("0.0.0.0", port))?;
    let mut reply = HEAD.to_vec();
    reply.resize(REPLY_BYTES, b' ');
    let reply: &[u8] = reply.leak();
    println!();
    loop {
        let (mut stream, _) = listener.accept()?;
        thread::spawn(move || {
            while stream
                .read_exact(&mut [0; REQUEST.len()])
                .and_then(|()| stream.write_all(reply))
                .is_ok()
            {}
        });
    }
}

/// Sends from the `outside` namespace, a request on each connection at a time. Gives how many were answered.
pub fn send(outside: &File, service: SocketAddr, rate: u64, length: Duration) -> Result<u64> {
    let period = Duration::from_secs(THREADS * CONNECTIONS) / rate as u32;
    let client = || -> Result<u64> {
        network::enter(outside)?;
        let streams = (0..CONNECTIONS).map(|_| TcpStream::connect(service));
        let streams = streams.collect::<Result<Vec<_>, _>>()?;
        let (start, mut rounds) = (Instant::now(), 0);
        while start.elapsed() < length {
            streams.iter().try_for_each(|mut stream| stream.write_all(REQUEST))?;
            streams.iter().try_for_each(|mut stream| stream.read_exact(&mut [0; REPLY_BYTES]))?;
            rounds += 1;
            thread::sleep((period * rounds).saturating_sub(start.elapsed()));
        }
        Ok(u64::from(rounds) * CONNECTIONS)
    };
    thread::scope(|scope| {
        let clients: Vec<_> = (0..THREADS).map(|_| scope.spawn(client)).collect();
        clients.into_iter().map(|client| client.join().expect("a client does not panic")).sum()
    })
}
