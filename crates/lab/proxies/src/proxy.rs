//! The proxies that are compared, each set up as a careful operator would.

use std::{
    convert::Infallible,
    fmt::{self, Write},
    fs,
    net::{Ipv4Addr, SocketAddr},
    os::unix::process::CommandExt,
    path::{Path, PathBuf},
    process::{Command, Stdio},
    str::FromStr,
};

use anyhow::Result;
use tailbound_model::{JobKey, Protocol, TaskId};
use tailbound_router::Folder;
use tailbound_wire::{Callee, Endpoint};

use crate::process::Group;

#[derive(Clone, Debug, PartialEq)]
pub enum Proxy {
    /// With the most requests for each replica, and the ms for which the others may wait.
    Haproxy(Option<(u32, u32)>),
    Nginx,
    Tailbound(PathBuf),
}

impl FromStr for Proxy {
    type Err = Infallible;

    fn from_str(word: &str) -> Result<Self, Infallible> {
        let queue = word.strip_prefix("haproxy:").and_then(|it| it.split_once(':'));
        let queue = queue.and_then(|(open, ms)| open.parse().ok().zip(ms.parse().ok()));
        Ok(match word {
            _ if word == "haproxy" || queue.is_some() => Self::Haproxy(queue),
            "nginx" => Self::Nginx,
            path => Self::Tailbound(path.into()),
        })
    }
}

impl fmt::Display for Proxy {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Haproxy(None) => formatter.pad("haproxy"),
            Self::Haproxy(Some((open, ms))) => formatter.pad(&format!("haproxy:{open}:{ms}")),
            Self::Nginx => formatter.pad("nginx"),
            Self::Tailbound(path) => {
                formatter.pad(&path.file_name().unwrap_or_default().to_string_lossy())
            }
        }
    }
}

/// A proxy that runs, and where its caller reaches the service.
pub struct Running {
    pub group: Group,
    pub address: SocketAddr,
    routes: Option<(Folder, Ipv4Addr)>,
}

fn job() -> JobKey {
    "digest".parse().expect("it is a name")
}

impl Proxy {
    /// A router answers for its host's `resident`, as other routers need it to.
    pub fn start(
        &self,
        folder: &Path,
        (port, cpu): (u16, usize),
        callee: &Callee,
        resident: Option<&Endpoint>,
    ) -> Result<Running> {
        fs::create_dir_all(folder)?;
        let (config, mut routes) = (folder.join("config"), None);
        let mut command = match self {
            Self::Tailbound(program) => Command::new(program),
            Self::Haproxy(_) => Command::new("haproxy"),
            Self::Nginx => Command::new("nginx"),
        };
        match self {
            Self::Haproxy(queue) => {
                fs::write(&config, haproxy_config(port, callee, *queue)?)?;
                command.arg("-f").arg(config).process_group(0).stderr(Stdio::null());
            }
            Self::Nginx => {
                fs::write(&config, nginx_config(port, callee)?)?;
                command.arg("-p").arg(folder).arg("-c").arg(config).process_group(0);
            }
            Self::Tailbound(_) => {
                let own = Folder::open(&folder.join("private/router"))?;
                let (held, task) = resident.map_or((1, TaskId(0)), |it| (it.port, it.task));
                own.hold_port(held, &job(), task)?;
                let address = own.add_job(&job().into());
                own.describe(address, &job().into(), Some(callee))?;
                routes = Some((own, address));
                // It starts a session, and so a group, by itself.
                command.arg("agent-router").arg(folder).arg(port.to_string());
            }
        }
        let ip = routes.as_ref().map_or(Ipv4Addr::LOCALHOST, |(_, address)| *address);
        Ok(Running { group: Group::start(&mut command, cpu)?, address: (ip, port).into(), routes })
    }
}

impl Running {
    /// The rivals have health checks in place of this.
    pub fn update(&self, callee: &Callee) -> Result<()> {
        let Some((folder, address)) = &self.routes else { return Ok(()) };
        Ok(folder.describe(*address, &job().into(), Some(callee))?)
    }
}

fn haproxy_config(port: u16, callee: &Callee, queue: Option<(u32, u32)>) -> Result<String> {
    let proto = if callee.protocol == Protocol::Grpc { "proto h2" } else { "" };
    let retry = if callee.idempotent.is_empty() { "conn-failure" } else { "all-retryable-errors" };
    let mut text = format!(
        "global\n nbthread 1\n maxconn 9000\n\
         defaults\n mode http\n timeout connect 250ms\n timeout client 60s\n timeout server 1s\n\
         listen digest\n bind 127.0.0.1:{port} {proto}\n balance leastconn\n http-reuse always\n\
         retries 2\n retry-on {retry}\n option redispatch 1\n"
    );
    if let Some((open, ms)) = queue {
        writeln!(text, " timeout queue {ms}ms\n default-server maxconn {open}")?;
    }
    for Endpoint { host, address, port, .. } in &callee.endpoints {
        writeln!(text, " server {host} {address}:{port} {proto} check inter 1s fall 2")?;
    }
    Ok(text)
}

fn nginx_config(port: u16, callee: &Callee) -> Result<String> {
    let mut servers = String::new();
    for Endpoint { address, port, .. } in &callee.endpoints {
        write!(servers, "server {address}:{port}; ")?;
    }
    let (listen, module, pass) = match callee.protocol {
        Protocol::Grpc => ("http2", "grpc", "grpc://digest"),
        _ => ("", "proxy", "http://digest; proxy_http_version 1.1; proxy_set_header Connection ''"),
    };
    let retry = if callee.idempotent.is_empty() { "off" } else { "error timeout non_idempotent" };
    Ok(format!(
        "daemon off; master_process off; pid pid; error_log errors; \
         events {{ worker_connections 18000; }} \
         http {{ access_log off; keepalive_requests 100000000; \
         upstream digest {{ least_conn; {servers} keepalive 256; keepalive_requests 100000000; }} \
         server {{ listen 127.0.0.1:{port} {listen}; location / {{ {module}_pass {pass}; \
         {module}_connect_timeout 250ms; {module}_read_timeout 1s; {module}_next_upstream {retry}; \
         }} }} }}"
    ))
}
