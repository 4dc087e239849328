//! A router that is also its replicas' hosts' router, and replicas that do as a test says.

use std::{
    convert::Infallible,
    net::{Ipv4Addr, SocketAddr},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use http::{Request, Response, StatusCode};
use http_body_util::{BodyExt, Full, combinators::UnsyncBoxBody};
use hyper::{body::Incoming, service::service_fn};
use hyper_util::{
    client::legacy::{Client, connect::HttpConnector},
    rt::{TokioExecutor, TokioIo},
    server::conn::auto,
};
use tailbound_model::{JobKey, Protocol, TaskId};
use tailbound_router::{Folder, Sockets, Threads};
use tailbound_wire::{Callee, Endpoint, RouterKey};
use tempfile::TempDir;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream},
    sync::oneshot,
    task::JoinHandle,
};

pub type Body = UnsyncBoxBody<Bytes, Box<dyn std::error::Error + Send + Sync>>;

pub fn text(text: impl Into<Bytes>) -> Body {
    Full::new(text.into()).map_err(Into::into).boxed_unsync()
}

pub struct Worker {
    pub retire: oneshot::Sender<()>,
    pub ended: JoinHandle<std::io::Result<()>>,
}

pub struct Rig {
    pub folder: Folder,
    pub job: JobKey,
    pub address: SocketAddr,
    pub callee: Callee,
    pub worker: Worker,
    sockets: Sockets,
    _dir: TempDir,
}

fn start_worker(sockets: &Sockets, folder: &Folder) -> Worker {
    let (retire, retired) = oneshot::channel();
    let sockets = sockets.try_clone().unwrap();
    let serving = tailbound_router::serve(sockets, folder.clone(), Threads::current(), async {
        let _dropped_or_sent = retired.await;
    });
    Worker { retire, ended: tokio::spawn(serving) }
}

impl Rig {
    /// The job has a target of 40 ms, and `GET` requests and those to `/again` are idempotent.
    pub fn new(protocol: Protocol) -> Self {
        let (dir, job) = (tempfile::tempdir().unwrap(), "shop".parse().unwrap());
        let folder = Folder::open(dir.path()).unwrap();
        // The port that TCP was given may be in use for UDP.
        let sockets = (0..100).find_map(|_| Sockets::bind(0, false).ok()).unwrap();
        let address = (folder.add_job(&JobKey::clone(&job).into()), sockets.port().unwrap()).into();
        let idempotent = vec!["GET /*".into(), "/again".into()];
        let target = Some(Duration::from_millis(40));
        let router_key = Some(RouterKey([7; 32]));
        folder.set_key(router_key).unwrap();
        let callee = Callee { protocol, idempotent, target, router_key, ..Callee::default() };
        Self {
            worker: start_worker(&sockets, &folder),
            folder,
            job,
            address,
            callee,
            sockets,
            _dir: dir,
        }
    }

    /// Starts another worker, and returns the one before.
    pub fn next_worker(&mut self) -> Worker {
        std::mem::replace(&mut self.worker, start_worker(&self.sockets, &self.folder))
    }

    /// Lists a replica, on a host of its own.
    pub fn list(&mut self, port: u16) {
        let task = TaskId(self.callee.endpoints.last().map_or(1, |last| last.task.0 + 1));
        self.folder.hold_port(port, &self.job, task).unwrap();
        let (host, address) = (format!("host-{task}").parse().unwrap(), "127.0.0.1".into());
        let router_port = self.address.port();
        self.callee.endpoints.push(Endpoint { task, host, address, port, router_port });
        self.publish();
    }

    pub fn publish(&self) {
        let SocketAddr::V4(address) = self.address else { unreachable!() };
        self.folder.describe(*address.ip(), &self.job.clone().into(), Some(&self.callee)).unwrap();
    }

    /// Adds a replica that gives each connection to `serve`, and returns its port.
    pub async fn raw<F: Future<Output = ()> + Send + 'static>(
        &mut self,
        serve: impl Fn(TcpStream) -> F + Send + 'static,
    ) -> u16 {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await.unwrap();
        let port = listener.local_addr().unwrap().port();
        tokio::spawn(async move {
            while let Ok((stream, _)) = listener.accept().await {
                stream.set_nodelay(true).unwrap();
                tokio::spawn(serve(stream));
            }
        });
        self.list(port);
        port
    }

    /// Adds a replica that speaks both versions of HTTP. An answer of `None` breaks off.
    pub async fn replica<F: Future<Output = Option<Response<Body>>> + Send + 'static>(
        &mut self,
        answer: impl Fn(Request<Incoming>) -> F + Send + Sync + 'static,
    ) -> u16 {
        let answer = Arc::new(answer);
        let serve = move |stream: TcpStream| {
            let (answer, from) = (answer.clone(), stream.peer_addr().ok());
            let handler = service_fn(move |mut request: Request<Incoming>| {
                from.map(|it| request.extensions_mut().insert(it));
                let answered = answer(request);
                async { answered.await.ok_or("broke off") }
            });
            async {
                let builder = auto::Builder::new(TokioExecutor::new());
                let _ended =
                    builder.serve_connection_with_upgrades(TokioIo::new(stream), handler).await;
            }
        };
        self.raw(serve).await
    }

    /// Adds a replica that answers with its name.
    pub async fn named(&mut self, name: &'static str) -> u16 {
        self.replica(move |_| async move { Some(Response::new(text(name))) }).await
    }

    pub fn caller(&self, is_http2: bool) -> Caller {
        let client = Client::builder(TokioExecutor::new()).http2_only(is_http2).build_http();
        Caller { client, address: self.address }
    }

    /// Writes bytes to the router, and reads until it closes.
    pub async fn exchange(&self, request: &str) -> String {
        let (mut stream, mut answer) =
            (TcpStream::connect(self.address).await.unwrap(), String::new());
        stream.write_all(request.as_bytes()).await.unwrap();
        stream.read_to_string(&mut answer).await.unwrap();
        answer
    }
}

#[derive(Clone)]
pub struct Caller {
    client: Client<HttpConnector, Body>,
    address: SocketAddr,
}

impl Caller {
    pub fn to(&self, method: &str, path: &str) -> http::request::Builder {
        Request::builder().method(method).uri(format!("http://{}{path}", self.address))
    }

    pub async fn send(&self, request: http::request::Builder, body: Body) -> Response<Incoming> {
        self.client.request(request.body(body).unwrap()).await.unwrap()
    }

    /// `None` if the request crossed a GOAWAY, which tells a client to send it again (RFC 9113, section 6.8).
    pub async fn post_unless_turned_away(&self, body: &'static str) -> Option<(StatusCode, Bytes)> {
        match self.client.request(self.to("POST", "/pay").body(text(body)).unwrap()).await {
            Ok(reply) => Some((reply.status(), reply.collect().await.unwrap().to_bytes())),
            Err(error) => {
                let cause = std::error::Error::source(&error).and_then(|it| it.source());
                let is_graceful = |it: &h2::Error| {
                    it.is_go_away() && it.is_remote() && it.reason() == Some(h2::Reason::NO_ERROR)
                };
                assert!(
                    cause.and_then(|it| it.downcast_ref()).is_some_and(is_graceful),
                    "{error:?}"
                );
                None
            }
        }
    }

    pub async fn call(
        &self,
        method: &str,
        path: &str,
        body: impl Into<Bytes>,
    ) -> (StatusCode, String) {
        let (head, body) = self.send(self.to(method, path), text(body)).await.into_parts();
        (head.status, String::from_utf8(body.collect().await.unwrap().to_bytes().into()).unwrap())
    }
}

/// Answers with the request's own body and trailers, as they come.
pub async fn echo(request: Request<Incoming>) -> Option<Response<Body>> {
    let reply = Response::builder().header("trailer", "sum");
    reply.body(request.into_body().map_err(Into::into).boxed_unsync()).ok()
}

/// A body that the test writes to.
pub fn channel() -> (tokio::sync::mpsc::Sender<hyper::body::Frame<Bytes>>, Body) {
    let (sender, mut receiver) = tokio::sync::mpsc::channel(1);
    let frames = futures::stream::poll_fn(move |context| {
        receiver.poll_recv(context).map(|frame| frame.map(Ok::<_, Infallible>))
    });
    (sender, http_body_util::StreamBody::new(frames).map_err(Into::into).boxed_unsync())
}
