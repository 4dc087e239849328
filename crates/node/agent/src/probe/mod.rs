//! Runs health checks.

mod grpc;
mod owner;
mod tls;

use std::{error::Error, io, net::SocketAddr};

use http::{Uri, header};
use http_body_util::{BodyExt, Full};
use hyper::{
    body::Bytes,
    client::conn::{http1, http2},
};
use hyper_util::rt::{TokioExecutor, TokioIo};
use rustix::{io::Errno, net::sockopt};
use tailbound_ingest::{CHECK_AGENT, check_traceparent};
use tailbound_lifecycle::Reply;
use tailbound_model::{Check, Probe};
use tailbound_requests::CHECK_HOP_LIMIT;
use tailbound_transport::names;
use tokio::{
    io::{AsyncRead, AsyncWrite},
    net::{TcpSocket, TcpStream},
};

pub use self::owner::Owner;
use crate::ports::Answered;

type Request = http::Request<Full<Bytes>>;

/// Asks tasks at the address where routers will look for them.
#[derive(Clone)]
pub struct Prober {
    /// As it is written in a URL.
    host: String,
}

impl Prober {
    pub fn new(address: &str) -> Self {
        Self { host: if address.contains(':') { format!("[{address}]") } else { address.into() } }
    }

    /// Call it before a launch. A program that answers then would pass the task's checks, and get its traffic.
    pub async fn ensure_unanswered(&self, port: Option<u16>) -> Result<(), Answered> {
        let check = tailbound_lifecycle::port_check();
        match port {
            Some(port) if self.ask(port, &check).await == Reply::Passed => Err(Answered(port)),
            _ => Ok(()),
        }
    }

    /// A good answer counts only if the listener is the `owner`'s, where one is given.
    pub async fn ask_of(&self, owner: Option<Owner>, port: u16, check: &Check) -> Reply {
        match (self.ask(port, check).await, owner) {
            (Reply::Passed, Some(owner)) => owner.vouch(port),
            (reply, _) => reply,
        }
    }

    async fn ask(&self, port: u16, check: &Check) -> Reply {
        let address = format!("{}:{port}", self.host);
        // Neither the time that a look-up takes, nor its failure, says anything of the task.
        let found = match names::resolve(&address).await {
            Ok(found) => found,
            Err(error) => {
                return Reply::Unasked(format!("its host cannot find {}: {error}", self.host));
            }
        };
        let asked = async {
            // A kept connection would occupy a single-threaded service, and hide a closed port.
            let stream = connect(found).await?;
            let (path, is_secure) = match &check.probe {
                Probe::Tcp => return Ok(Reply::Passed),
                Probe::Http(path) => (path.as_str(), false),
                Probe::Https(path) => (path.as_str(), true),
                Probe::Grpc { tls, .. } => (grpc::PATH, *tls),
            };
            let scheme = if is_secure { "https" } else { "http" };
            let path = path.strip_prefix('/').unwrap_or(path);
            let url = reqwest::Url::parse(&format!("{scheme}://{address}/{path}"))?;
            let (url, is_grpc) = (url.as_str().parse()?, matches!(check.probe, Probe::Grpc { .. }));
            stream.set_nodelay(true)?;
            if !is_secure {
                return exchange(stream, is_grpc, url, &check.probe).await;
            }
            let (stream, is_http2) = tls::handshake(stream, &self.host).await?;
            exchange(stream, is_http2 || is_grpc, url, &check.probe).await
        };
        let answer = crate::awake::timeout(check.timeout, asked).await;
        answer.map_or(Reply::TimedOut, |answer| {
            answer.unwrap_or_else(|error| failure(error.root_cause()))
        })
    }
}

/// Connects with the hop limit that keeps a check from being counted as a request.
async fn connect(addresses: impl IntoIterator<Item = SocketAddr>) -> io::Result<TcpStream> {
    let mut errors = Vec::new();
    for address in addresses {
        let socket = if let SocketAddr::V4(_) = address {
            let socket = TcpSocket::new_v4()?;
            sockopt::set_ip_ttl(&socket, CHECK_HOP_LIMIT.into()).map(|()| socket)?
        } else {
            let socket = TcpSocket::new_v6()?;
            sockopt::set_ipv6_unicast_hops(&socket, Some(CHECK_HOP_LIMIT)).map(|()| socket)?
        };
        match socket.connect(address).await {
            Ok(stream) => return Ok(stream),
            Err(error) => errors.push(error),
        }
    }
    // What was learned of the task at one address counts for more than this host's trouble with another.
    let most_telling = errors.into_iter().min_by_key(|error| match failure(error) {
        Reply::Refused => 0,
        Reply::Unasked(_) => 2,
        _ => 1,
    });
    Err(most_telling.unwrap_or(io::ErrorKind::AddrNotAvailable.into()))
}

/// Makes the probe's one request, and judges the answer.
async fn exchange(
    stream: impl AsyncRead + AsyncWrite + Send + Unpin + 'static,
    is_http2: bool,
    url: Uri,
    probe: &Probe,
) -> anyhow::Result<Reply> {
    let target = url.path_and_query().map_or("/", |it| it.as_str());
    let head = http::Request::builder()
        .header(header::ACCEPT, "*/*")
        .header(header::USER_AGENT, CHECK_AGENT)
        .header("traceparent", check_traceparent());
    let head = match is_http2 {
        true => head.uri(&url),
        false => head
            .uri(target)
            .header(header::HOST, url.authority().map_or("", |it| it.as_str()))
            .header(header::CONNECTION, "close"),
    };
    let request = match probe {
        Probe::Grpc { service, .. } => grpc::request(head, service)?,
        _ => head.body(Full::default())?,
    };
    let judge = async |mut response: http::Response<_>| {
        if let Probe::Grpc { service, .. } = probe {
            return grpc::judge(response, service).await;
        }
        // Closing with the body unread would reset the connection under the service.
        let _ = response.frame().await;
        Ok(match response.status().as_u16() {
            200..400 => Reply::Passed,
            status => Reply::Failed(format!("GET {target} answered {status}")),
        })
    };
    let stream = TokioIo::new(stream);
    if is_http2 {
        let (mut sender, connection) = http2::handshake(TokioExecutor::new(), stream).await?;
        let answer = async move { judge(sender.send_request(request).await?).await };
        let answer: anyhow::Result<_> = tokio::join!(answer, connection).0;
        answer.map_err(|error| anyhow::anyhow!("it gave no HTTP/2 answer: {}", error.root_cause()))
    } else {
        let (mut sender, connection) = http1::handshake(stream).await?;
        let answer = async move { judge(sender.send_request(request).await?).await };
        tokio::join!(answer, connection).0
    }
}

fn failure(root: &(dyn Error + 'static)) -> Reply {
    match root.downcast_ref().and_then(Errno::from_io_error) {
        Some(Errno::CONNREFUSED) => Reply::Refused,
        Some(Errno::MFILE | Errno::NFILE | Errno::NOMEM | Errno::NOBUFS | Errno::ADDRNOTAVAIL) => {
            Reply::Unasked(format!("its host cannot ask: {root}"))
        }
        _ => Reply::Failed(root.to_string()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_refusal_is_not_hidden_by_an_address_that_cannot_be_used() {
        let closed = TcpSocket::new_v4().unwrap();
        closed.bind(([127, 0, 0, 1], 0).into()).unwrap();
        // The kernel sends nothing to a link-local address that names no link.
        let (closed, unusable) = (closed.local_addr().unwrap(), "[fe80::1]:9".parse().unwrap());
        for addresses in [[closed, unusable], [unusable, closed]] {
            assert_eq!(failure(&connect(addresses).await.unwrap_err()), Reply::Refused);
        }
    }
}
