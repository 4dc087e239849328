//! Numbered requests, whose two ends each tell a recorder what they saw.

use std::{
    io::{self, BufRead, BufReader, Read, Write},
    net::{SocketAddr, TcpListener, TcpStream},
    sync::mpsc::{self, Sender},
    thread,
    time::Duration,
};

use serde::{Deserialize, Serialize};

use crate::flags::unix_now;

const CALLING_THREADS: usize = 4;
const CALL_GAP: Duration = Duration::from_millis(200);
/// Longer than a router looks for a replica.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(5);
/// A replica hangs up on this share of requests, and stalls on as many, to draw retries and hedges.
const MISHAP_SHARE: f64 = 0.03;
const STALL: Duration = Duration::from_millis(200);
/// Every answer of a replica ends with this and the request's number.
const ANSWER: &str = "numbered ";

/// The flags of `lab numbered`.
#[derive(Debug, clap::Args)]
pub struct Options {
    /// The port to listen on.
    #[arg(long, env = "PORT")]
    port: u16,
    /// Where to send requests.
    #[arg(long)]
    to: SocketAddr,
    /// Where to send a line of JSON for each request that is sent or received.
    #[arg(long)]
    recorder: SocketAddr,
}

/// What one end saw of one request.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Sighting {
    /// A replica has read the request with this number.
    Received(u64),
    /// A caller is done with one.
    Sent {
        /// Its number.
        number: u64,
        /// From when to when, in Unix seconds.
        during: (f64, f64),
        /// Who answered.
        answer: Answer,
    },
}

/// Who answered a request.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Answer {
    /// A replica, with the request's number.
    Replica,
    /// The router, with an error.
    Router,
    /// Nobody, or not in full.
    Nobody,
    /// Something else, with this text.
    Stranger(String),
}

/// Whether the request with this number may be delivered twice.
pub fn is_idempotent(number: u64) -> bool {
    number.is_multiple_of(2)
}

/// The HTTP method of the request with this number.
pub fn method(number: u64) -> &'static str {
    if is_idempotent(number) { "GET" } else { "POST" }
}

/// Serves and calls until it is killed.
pub(crate) fn run(options: &Options) -> anyhow::Result<()> {
    let (listener, to) = (TcpListener::bind(("0.0.0.0", options.port))?, options.to);
    let (mut recorder, (log, sightings)) = (TcpStream::connect(options.recorder)?, mpsc::channel());
    for log in std::iter::repeat_n(log.clone(), CALLING_THREADS) {
        thread::spawn(move || {
            while log.send(call(to)).is_ok() {
                thread::sleep(CALL_GAP);
            }
        });
    }
    thread::spawn(move || {
        for (stream, log) in listener.incoming().flatten().zip(std::iter::repeat(log)) {
            thread::spawn(move || serve(&stream, &log));
        }
    });
    for sighting in sightings {
        recorder.write_all((serde_json::to_string(&sighting)? + "\n").as_bytes())?;
    }
    Ok(())
}

fn call(to: SocketAddr) -> Sighting {
    let (number, began) = (rand::random::<u64>() >> 12, unix_now().as_secs_f64());
    let exchange = || -> io::Result<String> {
        let (mut stream, mut text) = (TcpStream::connect(to)?, String::new());
        stream.set_read_timeout(Some(ANSWER_TIMEOUT))?;
        let method = method(number);
        let head = format!("{method} /{number} HTTP/1.1\r\nhost: x\r\nconnection: close\r\n\r\n");
        stream.write_all(head.as_bytes())?;
        stream.read_to_string(&mut text).map(|_| text)
    };
    let answer = match exchange().unwrap_or_default() {
        text if text.ends_with(&format!("{ANSWER}{number}")) => Answer::Replica,
        text if text.contains("\r\n\r\ntailbound: ") => Answer::Router,
        text if text.is_empty() || text.ends_with("\r\n\r\n") => Answer::Nobody,
        text => Answer::Stranger(text),
    };
    Sighting::Sent { number, during: (began, unix_now().as_secs_f64()), answer }
}

fn serve(mut stream: &TcpStream, log: &Sender<Sighting>) -> Option<()> {
    let mut lines = BufReader::new(stream).lines().map_while(Result::ok);
    loop {
        let number = lines.next()?.split([' ', '/']).nth(2)?.parse().ok()?;
        lines.find(String::is_empty)?;
        log.send(Sighting::Received(number)).ok()?;
        if rand::random_bool(MISHAP_SHARE) {
            return None;
        }
        if rand::random_bool(MISHAP_SHARE) {
            thread::sleep(STALL);
        }
        let body = format!("{ANSWER}{number}");
        let answer = format!("HTTP/1.1 200 OK\r\ncontent-length: {}\r\n\r\n{body}", body.len());
        stream.write_all(answer.as_bytes()).ok()?;
    }
}
