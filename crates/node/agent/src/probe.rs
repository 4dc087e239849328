//! Runs health checks.

use std::{error::Error, io, net::SocketAddr};

use http::{Request, Uri, header};
use http_body_util::{BodyExt, Empty};
use hyper_util::rt::TokioIo;
use rustix::{io::Errno, net::sockopt};
use tailbound_ingest::{CHECK_AGENT, check_traceparent};
use tailbound_lifecycle::Reply;
use tailbound_model::{Check, Probe};
use tailbound_requests::CHECK_HOP_LIMIT;
use tokio::net::{TcpSocket, TcpStream, lookup_host};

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

    pub async fn ask(&self, port: u16, check: &Check) -> Reply {
        let asked = async {
            let address = format!("{}:{port}", self.host);
            // A kept connection would occupy a single-threaded service, and hide a closed port.
            let stream = connect(lookup_host(&address).await?).await?;
            let Probe::Http(path) = &check.probe else { return Ok(Reply::Passed) };
            anyhow::Ok(match get(stream, &address, path).await? {
                200..400 => Reply::Passed,
                status => Reply::Failed(format!("GET {path} answered {status}")),
            })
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

async fn get(stream: TcpStream, address: &str, path: &str) -> anyhow::Result<u16> {
    let url = reqwest::Url::parse(&format!(
        "http://{address}/{}",
        path.strip_prefix('/').unwrap_or(path)
    ))?;
    let target =
        url.as_str().parse::<Uri>()?.path_and_query().map_or("/".into(), ToString::to_string);
    let request = Request::get(target)
        .header(header::HOST, address)
        .header(header::ACCEPT, "*/*")
        .header(header::CONNECTION, "close")
        .header(header::USER_AGENT, CHECK_AGENT)
        .header("traceparent", check_traceparent())
        .body(Empty::<&[u8]>::new())?;
    let (mut sender, connection) =
        hyper::client::conn::http1::handshake(TokioIo::new(stream)).await?;
    let exchange = async move {
        let mut response = sender.send_request(request).await?;
        // Closing with the body unread would reset the connection under the service.
        let _ = response.frame().await;
        Ok(response.status().as_u16())
    };
    tokio::join!(exchange, connection).0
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
