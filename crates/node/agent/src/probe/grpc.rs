//! The call `grpc.health.v1.Health/Check`.

use http::{Method, Response, header};
use http_body_util::{BodyExt, Full, Limited};
use hyper::body::{Bytes, Incoming};
use prost::Message;
use tailbound_lifecycle::Reply;

use super::Request;

pub const PATH: &str = "/grpc.health.v1.Health/Check";
/// A flag for compression, and the message's length.
const PREFIX_BYTES: usize = 5;
/// The answer is one small number.
const MAX_ANSWER_BYTES: usize = 4096;

#[derive(Message)]
struct HealthCheckRequest {
    #[prost(string, tag = "1")]
    service: String,
}

#[derive(Message)]
struct HealthCheckResponse {
    #[prost(int32, tag = "1")]
    status: i32,
}

pub fn request(head: http::request::Builder, service: &str) -> http::Result<Request> {
    let message = HealthCheckRequest { service: service.into() }.encode_to_vec();
    let body = [&[0][..], &(message.len() as u32).to_be_bytes(), &message].concat();
    head.method(Method::POST)
        .header(header::CONTENT_TYPE, "application/grpc")
        .header(header::TE, "trailers")
        .body(Full::new(Bytes::from(body)))
}

pub async fn judge(response: Response<Incoming>, service: &str) -> anyhow::Result<Reply> {
    let (head, body) = response.into_parts();
    let body = Limited::new(body, MAX_ANSWER_BYTES).collect().await;
    let body = body.map_err(anyhow::Error::from_boxed)?;
    // A call that fails at once has its status among the headers.
    let code = body.trailers().unwrap_or(&head.headers).get("grpc-status");
    let code = code.and_then(|code| code.to_str().ok()?.parse::<u32>().ok());
    let message = body.to_bytes();
    let answer = message.get(PREFIX_BYTES..).and_then(|it| HealthCheckResponse::decode(it).ok());
    Ok(Reply::Failed(match (code, answer.map(|it| it.status)) {
        (Some(0), Some(1)) => return Ok(Reply::Passed),
        (Some(0), Some(2)) => "its gRPC health is NOT_SERVING".into(),
        (Some(0), Some(3)) | (Some(5), _) => {
            format!("its gRPC health service does not know the service {service:?}")
        }
        (Some(0), _) => "its gRPC health is UNKNOWN".into(),
        (Some(12), _) => "it does not implement grpc.health.v1.Health".into(),
        (Some(code), _) => format!("its gRPC health check ended with status {code}"),
        (None, _) => format!("it answered HTTP {} with no gRPC status", head.status.as_u16()),
    }))
}
