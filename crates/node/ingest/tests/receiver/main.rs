//! The receiver over real sockets, with tonic as the gRPC client.

mod counting;
mod exports;
mod forwarding;
mod statuses;

use std::{sync::Arc, time::Duration};

use opentelemetry_proto::tonic::collector::trace::v1::trace_service_client::TraceServiceClient;
use parking_lot::Mutex;
use tailbound_ingest::{Config, Forward, Receiver, Registration, Span, TOKEN_HEADER, new_token};
use tailbound_model::SpanFilter;
use tonic::transport::Channel;

const PROTOBUF: &str = "application/x-protobuf";
const JSON: &str = "application/json";

fn start(forward: Option<Forward>) -> Receiver {
    let receiver = Receiver::start(Config {
        listen: ([127, 0, 0, 1], 0).into(),
        forward,
        counted: None,
        unforwarded: None,
    })
    .unwrap();
    receiver.all_registered();
    receiver
}

/// A registered task, and the spans that its sink has had.
struct Task {
    url: String,
    token: String,
    http: reqwest::Client,
    registration: Registration,
    spans: Arc<Mutex<Vec<Span>>>,
}

impl Task {
    fn new(receiver: &Receiver) -> Self {
        let (token, spans) = (new_token(), Arc::<Mutex<Vec<Span>>>::default());
        let sink = spans.clone();
        let sink = move |batch: &[Span], _| sink.lock().extend(batch);
        Self {
            url: format!("http://{}", receiver.address()),
            http: tailbound_transport::https::client(None).unwrap().build().unwrap(),
            registration: receiver.register(&token, SpanFilter::default(), sink),
            token,
            spans,
        }
    }

    fn post(&self, signal: &str, content_type: &str, body: Vec<u8>) -> reqwest::RequestBuilder {
        let post = self.http.post(format!("{}/v1/{signal}", self.url)).body(body);
        post.header("content-type", content_type).header(TOKEN_HEADER, &self.token)
    }

    async fn status(&self, signal: &str, content_type: &str, body: Vec<u8>) -> u16 {
        self.post(signal, content_type, body).send().await.unwrap().status().as_u16()
    }

    fn channel(&self) -> Channel {
        Channel::from_shared(self.url.clone()).unwrap().connect_lazy()
    }

    fn grpc(&self) -> TraceServiceClient<Channel> {
        TraceServiceClient::new(self.channel())
    }

    fn call<T>(&self, message: T) -> tonic::Request<T> {
        let mut request = tonic::Request::new(message);
        request.metadata_mut().insert(TOKEN_HEADER, self.token.parse().unwrap());
        request
    }
}

async fn eventually(condition: impl Fn() -> bool) {
    tailbound_patience::eventually("the condition", condition).await;
}
