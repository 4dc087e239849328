//! Runs health checks.

use std::{error::Error, io};

use tailbound_lifecycle::Reply;
use tailbound_model::{Check, Probe};
use tailbound_transport::https;
use tokio::net::TcpStream;

/// Asks tasks at the address where routers will look for them.
#[derive(Clone)]
pub struct Prober {
    /// As it is written in a URL.
    host: String,
    http: reqwest::Client,
}

impl Prober {
    pub fn new(address: &str) -> anyhow::Result<Self> {
        let host = if address.contains(':') { format!("[{address}]") } else { address.into() };
        // A kept connection would occupy a single-threaded service, and hide a closed port.
        let http = https::client(None)?
            .no_proxy()
            .redirect(reqwest::redirect::Policy::none())
            .pool_max_idle_per_host(0)
            .user_agent("tailbound-check");
        Ok(Self { host, http: http.build()? })
    }

    pub async fn ask(&self, port: u16, check: &Check) -> Reply {
        let address = format!("{}:{port}", self.host);
        let asked = async {
            let Probe::Http(path) = &check.probe else {
                return TcpStream::connect(&address)
                    .await
                    .map_or_else(|e| failure(&e), |_| Reply::Passed);
            };
            let url = format!("http://{address}/{}", path.strip_prefix('/').unwrap_or(path));
            let request = self.http.get(url).header("connection", "close");
            match request.header("traceparent", tailbound_ingest::check_traceparent()).send().await
            {
                Ok(mut response) => {
                    // Closing with the body unread would reset the connection under the service.
                    let _ = response.chunk().await;
                    match response.status().as_u16() {
                        200..400 => Reply::Passed,
                        status => Reply::Failed(format!("GET {path} answered {status}")),
                    }
                }
                Err(error) => failure(&error),
            }
        };
        tokio::time::timeout(check.timeout, asked).await.unwrap_or(Reply::TimedOut)
    }
}

fn failure(error: &(dyn Error + 'static)) -> Reply {
    let root = std::iter::successors(Some(error), |&error| error.source()).last().unwrap_or(error);
    match root.downcast_ref::<io::Error>().map(io::Error::kind) {
        Some(io::ErrorKind::ConnectionRefused) => Reply::Refused,
        _ => Reply::Failed(root.to_string()),
    }
}
