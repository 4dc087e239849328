//! Takes one request from outside to the job whose route it matches.

use std::sync::{Arc, atomic::Ordering::Relaxed};

use http::{
    HeaderValue, Request, Response, StatusCode, Version,
    header::{CONNECTION, CONTENT_TYPE, LOCATION},
    request::Parts,
    uri::Authority,
};
use hyper::body::Body;
use tokio::time::timeout;

use super::{
    Front,
    head::{self, Client, Refusal, host_name},
    patience::{Exchange, Unwritten, Watched},
};
use crate::{
    forward::CONNECT_LIMIT,
    http::{Reply, admit, close_if_last, handle, is_grpc, refusal},
    inbound::Upload,
    service::Service,
    tape::Error,
};

const UNKNOWN: Refusal =
    (StatusCode::SERVICE_UNAVAILABLE, "the gateway has not been told where this route's job runs");

impl Front {
    pub(super) async fn answer(
        &self,
        client: &Client,
        request: Request<Upload>,
        (exchange, as_sent): (Arc<Exchange>, Vec<u8>),
    ) -> Response<impl Body<Data = Unwritten, Error = Error> + use<>> {
        let (mut head, body) = request.into_parts();
        let checked = head::check(&mut head, &as_sent);
        drop(as_sent);
        let version = head.version;
        let mut reply = match checked {
            Ok(host) => self.route(client, &host, (head, body), &exchange).await,
            Err((status, why)) => {
                let mut reply = refusal(&head, status, why);
                if head.version != Version::HTTP_2 {
                    reply.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
                }
                reply
            }
        };
        close_if_last(&mut reply, version, &self.shift);
        self.answers[usize::from(reply.status().as_u16() / 100).min(5) - 1].fetch_add(1, Relaxed);
        let is_timed =
            version != Version::HTTP_2 || !reply.headers().get(CONTENT_TYPE).is_some_and(is_grpc);
        reply.map(|body| Watched { body, exchange, is_timed })
    }

    async fn route(
        &self,
        client: &Client,
        host: &Authority,
        (mut head, body): (Parts, Upload),
        exchange: &Arc<Exchange>,
    ) -> Reply {
        let service = match self.find(client, host, &head) {
            Ok(service) => service,
            Err((status, why)) => {
                let mut reply = refusal(&head, status, why);
                if status.is_redirection() {
                    reply
                        .headers_mut()
                        .extend(self.secure_url(host, &head).map(|it| (LOCATION, it)));
                }
                return reply;
            }
        };
        let (key, pass) =
            (client.key(&head.headers, &self.settings.trusted_proxies), &exchange.pass);
        if let Some(refused) = admit(&service, &self.table.gate, Some(key), &head, pass) {
            return refused;
        }
        if timeout(CONNECT_LIMIT, service.manner()).await.is_err() {
            return refusal(&head, UNKNOWN.0, UNKNOWN.1);
        }
        client.sign(&mut head.headers, host);
        // A browser picks HTTP/2 whatever the replica speaks. A gRPC stream may be quiet for hours.
        let is_http2 = head.version == Version::HTTP_2;
        if !(is_http2 && head.headers.get(CONTENT_TYPE).is_some_and(is_grpc)) {
            head.extensions.insert(exchange.clone());
            if is_http2 {
                head::downgrade(&mut head, !body.is_end_stream());
            }
        }
        handle(&service, Request::from_parts(head, body), pass.clone(), &self.shift).await
    }

    fn find(
        &self,
        client: &Client,
        host: &Authority,
        head: &Parts,
    ) -> Result<Arc<Service>, Refusal> {
        let address = {
            let (routes, missing) = (self.routes.0.load(), |why| (StatusCode::NOT_FOUND, why));
            let site =
                routes.0.get(&host_name(host.host())).ok_or(missing("no job exposes this host"))?;
            let target =
                site.target(head.uri.path()).map_err(|why| (StatusCode::BAD_REQUEST, why))?;
            let target = target.ok_or(missing("no job exposes this path"))?;
            if let Some(name) = &client.server_name {
                let both = routes.certificate(name).zip(site.certificate.as_ref());
                if !both.is_some_and(|(shown, own)| Arc::ptr_eq(shown, own)) {
                    return Err((
                        StatusCode::MISDIRECTED_REQUEST,
                        "this connection is for another host",
                    ));
                }
            }
            if target.needs_tls && !client.is_secure(&head.headers) {
                return Err((StatusCode::PERMANENT_REDIRECT, "this route needs TLS"));
            }
            target.address
        };
        self.table.service(address).ok_or(UNKNOWN)
    }

    /// A client that named no port came through port 80, whatever the gateway's own ports are.
    fn secure_url(&self, host: &Authority, head: &Parts) -> Option<HeaderValue> {
        let port = host.port().map(|_| self.settings.https_port).filter(|port| *port != 443);
        let port = port.map(|port| format!(":{port}")).unwrap_or_default();
        format!("https://{}{port}{}", host.host(), head.uri).try_into().ok()
    }
}
