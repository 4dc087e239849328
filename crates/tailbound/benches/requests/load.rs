//! HTTP requests and their replies. One thread plays both ends of a connection, so that nothing waits
//! to be woken, and the time that it is busy is the kernel's work on the packets.

use std::{
    fs::File,
    io::{Read, Write},
    net::{TcpListener, TcpStream},
    thread,
    time::{Duration, Instant},
};

use anyhow::Result;
use tailbound_transport::clock;

use crate::network;

const THREADS: u64 = 4;
const CONNECTIONS: u64 = 64;

const REQUEST: &[u8] = b"GET /items/12345?fields=name,price HTTP/1.1\r\nHost: shop.example\r\n\
    User-Agent: storefront/2.14.1\r\nAccept: application/json\r\nAccept-Encoding: gzip\r\n\
    traceparent: 00-0af7651916cd43dd8448eb211c80319c-b7ad6b7169203331-01\r\n\r\n";
const HEAD: &[u8] = b"HTTP/1.1 200 OK\r\nDate: Wed, 06 Jan 2027 12:00:00 GMT\r\n\
    Content-Type: application/json\r\nContent-Length: 200\r\n\r\n";
const REPLY_BYTES: usize = HEAD.len() + 200;

/// What a load sent, and the cores that it kept busy.
#[derive(Clone, Copy, Debug)]
pub struct Sent {
    pub requests: u64,
    pub cores: f64,
}

/// Connects from the `outside` namespace to `listener`, and converses for `length`.
pub fn send(outside: &File, listener: &TcpListener, rate: u64, length: Duration) -> Result<Sent> {
    let address = listener.local_addr()?;
    let connect = || {
        network::enter(outside)?;
        let pair = |_| Ok((TcpStream::connect(address)?, listener.accept()?.0));
        (0..THREADS * CONNECTIONS).map(pair).collect::<Result<Vec<_>>>()
    };
    let pairs = thread::scope(|scope| scope.spawn(connect).join().expect("it does not panic"))?;
    let period = Duration::from_secs(THREADS * CONNECTIONS) / rate as u32;
    let sent = thread::scope(|scope| {
        let shares = pairs.chunks(CONNECTIONS as usize);
        let threads: Vec<_> =
            shares.map(|pairs| scope.spawn(move || converse(pairs, period, length))).collect();
        threads
            .into_iter()
            .map(|it| it.join().expect("it does not panic"))
            .collect::<Result<Vec<_>>>()
    })?;
    Ok(Sent {
        requests: sent.iter().map(|it| it.requests).sum(),
        cores: sent.iter().map(|it| it.cores).sum(),
    })
}

fn converse(pairs: &[(TcpStream, TcpStream)], period: Duration, length: Duration) -> Result<Sent> {
    let mut reply = HEAD.to_vec();
    reply.resize(REPLY_BYTES, b' ');
    let (start, cpu, mut rounds) = (Instant::now(), clock::thread_cpu(), 0);
    while start.elapsed() < length {
        for (mut client, mut service) in pairs.iter().map(|(client, service)| (client, service)) {
            client.write_all(REQUEST)?;
            service.read_exact(&mut [0; REQUEST.len()])?;
            service.write_all(&reply)?;
            client.read_exact(&mut [0; REPLY_BYTES])?;
        }
        rounds += 1;
        thread::sleep((period * rounds).saturating_sub(start.elapsed()));
    }
    let cores = (clock::thread_cpu() - cpu).div_duration_f64(length);
    Ok(Sent { requests: u64::from(rounds) * CONNECTIONS, cores })
}
