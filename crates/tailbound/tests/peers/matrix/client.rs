//! An open-loop client for each protocol. A request is timed from when it was due, and opens a new
//! connection if none is idle.

use std::{
    io,
    net::SocketAddr,
    sync::{Arc, Mutex},
    time::Duration,
};

use anyhow::{Context, ensure};
use http_body_util::{BodyExt, Full};
use hyper::{Request, client::conn::http2};
use hyper_util::rt::{TokioExecutor, TokioIo};
use rand::{RngExt, SeedableRng, rngs::StdRng};
use tokio::{
    io::{AsyncBufReadExt, AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufReader},
    net::TcpStream,
    task::JoinSet,
    time::{Instant, sleep_until, timeout_at},
};
use tokio_rustls::{TlsConnector, rustls::ClientConfig};

const TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Protocol {
    Http,
    Grpc,
    Redis,
    Memcached,
    Postgres,
}

/// What a request asks the server to do.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ask {
    Quick,
    /// Take 20 ms on its only worker.
    Work,
    Fail,
    Shed,
}

impl Ask {
    fn pick<T>(self, [quick, work, fail, shed]: [T; 4]) -> T {
        match self {
            Self::Quick => quick,
            Self::Work => work,
            Self::Fail => fail,
            Self::Shed => shed,
        }
    }
}

trait Duplex: AsyncRead + AsyncWrite + Send + Unpin {}
impl<T: AsyncRead + AsyncWrite + Send + Unpin> Duplex for T {}
type Stream = BufReader<Box<dyn Duplex>>;

pub struct Client {
    protocol: Protocol,
    address: SocketAddr,
    tls: Option<TlsConnector>,
    idle: Mutex<Vec<Stream>>,
    channel: tokio::sync::OnceCell<http2::SendRequest<Full<&'static [u8]>>>,
}

impl Client {
    pub fn new(protocol: Protocol, address: SocketAddr, tls: Option<ClientConfig>) -> Arc<Self> {
        let tls = tls.map(|mut config| {
            config.alpn_protocols =
                Vec::from_iter((protocol == Protocol::Grpc).then(|| b"h2".into()));
            TlsConnector::from(Arc::new(config))
        });
        Arc::new(Self {
            protocol,
            address,
            tls,
            idle: Mutex::default(),
            channel: Default::default(),
        })
    }

    /// Sends at random times for `length`. Gives how long each request took, or `None` if it failed.
    pub async fn send(
        self: Arc<Self>,
        rate: f64,
        length: Duration,
        choose: fn(f64) -> Ask,
    ) -> Vec<Option<Duration>> {
        let (mut random, mut requests) = (StdRng::seed_from_u64(rate as u64), JoinSet::new());
        let (mut due, end) = (Instant::now(), Instant::now() + length);
        while due < end {
            sleep_until(due).await;
            let (client, ask) = (self.clone(), choose(random.random()));
            requests.spawn(async move {
                // The time that this client waited for a CPU is no part of the server's latency.
                let sent = Instant::now();
                let answer = timeout_at(sent + TIMEOUT, client.ask(ask)).await;
                matches!(answer, Ok(Ok(true))).then(|| sent.elapsed())
            });
            due += Duration::from_secs_f64(-random.random_range(1e-9..1.0_f64).ln() / rate);
        }
        requests.join_all().await
    }

    /// Whether the answer was no error.
    pub async fn ask(&self, ask: Ask) -> anyhow::Result<bool> {
        if self.protocol == Protocol::Grpc {
            return self.call(ask).await;
        }
        let idle = self.idle.lock().unwrap().pop();
        let mut stream = match idle {
            Some(stream) => stream,
            None => self.connect().await?,
        };
        let (good, reusable) = match self.protocol {
            Protocol::Redis => (redis(&mut stream, ask).await?, true),
            Protocol::Memcached => (memcached(&mut stream, ask).await?, true),
            Protocol::Postgres => (postgres(&mut stream, ask).await?, true),
            _ => http(&mut stream, ask).await?,
        };
        self.idle.lock().unwrap().extend(reusable.then_some(stream));
        Ok(good)
    }

    async fn connect(&self) -> anyhow::Result<Stream> {
        let mut socket = TcpStream::connect(self.address).await?;
        socket.set_nodelay(true)?;
        if self.protocol == Protocol::Postgres && self.tls.is_some() {
            socket.write_all(&[0, 0, 0, 8, 4, 210, 22, 47]).await?;
            ensure!(socket.read_u8().await? == b'S');
        }
        let mut stream: Stream = BufReader::new(match &self.tls {
            Some(tls) => Box::new(tls.connect("localhost".try_into()?, socket).await?),
            None => Box::new(socket),
        });
        if self.protocol == Protocol::Postgres {
            stream.write_all(b"\0\0\0\x17\0\x03\0\0user\0postgres\0\0").await?;
            ensure!(until_ready(&mut stream).await?);
        }
        Ok(stream)
    }

    async fn call(&self, ask: Ask) -> anyhow::Result<bool> {
        let open = async || {
            let io = TokioIo::new(self.connect().await?);
            let (channel, connection) = http2::handshake(TokioExecutor::new(), io).await?;
            tokio::spawn(connection);
            anyhow::Ok(channel)
        };
        let mut channel = self.channel.get_or_try_init(open).await?.clone();
        let method = ask.pick(["quick", "work", "fail", "shed"]);
        let request = Request::post(format!("http://localhost/shop.Cart/{method}"))
            .header("content-type", "application/grpc")
            .header("te", "trailers");
        let message = b"\0\0\0\0\x0c\x0a\x0aten bytes.";
        let reply = channel.send_request(request.body(Full::new(&message[..]))?).await?;
        let body = reply.into_body().collect().await?;
        Ok(body.trailers().is_some_and(|trailers| trailers["grpc-status"] == "0"))
    }
}

async fn line(stream: &mut Stream) -> io::Result<String> {
    let mut line = String::new();
    match stream.read_line(&mut line).await? {
        0 => Err(io::ErrorKind::UnexpectedEof.into()),
        _ => Ok(line.trim_end().to_lowercase()),
    }
}

/// Also gives whether the connection can be used again.
async fn http(stream: &mut Stream, ask: Ask) -> anyhow::Result<(bool, bool)> {
    let path = ask.pick(["quick", "work", "fail", "shed"]);
    stream.write_all(format!("GET /{path} HTTP/1.1\r\nHost: localhost\r\n\r\n").as_bytes()).await?;
    let mut head = vec![line(stream).await?];
    while head.last().is_some_and(|line| !line.is_empty()) {
        head.push(line(stream).await?);
    }
    match head.iter().find_map(|line| line.strip_prefix("content-length: ")) {
        Some(length) => drop(stream.read_exact(&mut vec![0; length.parse()?]).await?),
        None => while !line(stream).await?.is_empty() {},
    }
    Ok((head[0].contains(" 200 "), !head.iter().any(|line| line == "connection: close")))
}

async fn redis(stream: &mut Stream, ask: Ask) -> anyhow::Result<bool> {
    let words: &[&str] = ask.pick([
        &["SET", "key", "value"],
        &["DEBUG", "SLEEP", "0.02"],
        &["DEBUG", "ERROR", "OOM command not allowed when used memory > 'maxmemory'."],
        &["DEBUG", "ERROR", "BUSY Redis is busy running a script."],
    ]);
    let bulks: String = words.iter().map(|word| format!("${}\r\n{word}\r\n", word.len())).collect();
    stream.write_all(format!("*{}\r\n{bulks}", words.len()).as_bytes()).await?;
    Ok(line(stream).await? == "+ok")
}

async fn memcached(stream: &mut Stream, ask: Ask) -> anyhow::Result<bool> {
    // The server takes no item of over 1 kB.
    let bytes = ask.pick([5, 5, 1200, 1200]);
    stream
        .write_all(format!("set key 0 0 {bytes}\r\n{}\r\n", "x".repeat(bytes)).as_bytes())
        .await?;
    Ok(line(stream).await? == "stored")
}

async fn postgres(stream: &mut Stream, ask: Ask) -> anyhow::Result<bool> {
    let raise = |code| format!("do $$ begin raise sqlstate '{code}'; end $$");
    let work = "select pg_advisory_xact_lock(1), pg_sleep(0.019)".into();
    let query = ask.pick(["select 1".into(), work, raise("XX000"), raise("53200")]);
    let length = (query.len() as u32 + 5).to_be_bytes();
    stream.write_all(&[b"Q", &length[..], query.as_bytes(), b"\0"].concat()).await?;
    until_ready(stream).await
}

/// Whether no error came first.
async fn until_ready(stream: &mut Stream) -> anyhow::Result<bool> {
    let mut good = true;
    loop {
        let (kind, length) = (stream.read_u8().await?, stream.read_u32().await?);
        let length = length.checked_sub(4).context("a message is too short")?;
        stream.read_exact(&mut vec![0; length as usize]).await?;
        good &= kind != b'E';
        if kind == b'Z' {
            return Ok(good);
        }
    }
}
