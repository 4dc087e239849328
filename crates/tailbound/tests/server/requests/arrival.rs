//! Requests whose parts come late, go unread or mean nothing, and clients that hang up.

use std::time::Duration;

use tailbound_devcluster::Cluster;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    time::sleep,
};

use crate::{
    common, hollow_cluster,
    http::{Api, SERVICE},
    job_names,
};

async fn connect(cluster: &Cluster) -> TcpStream {
    let address = cluster.node("server-1").api.as_ref().unwrap().replace("http://", "");
    TcpStream::connect(address).await.unwrap()
}

/// `more` are whole lines of headers.
fn head(line: &str, token: &str, body: &str, more: &str) -> String {
    format!(
        "{line} HTTP/1.1\r\nHost: test\r\nAuthorization: Bearer {token}\r\n\
         Content-Length: {}\r\n{more}\r\n",
        body.len()
    )
}

/// Reads up to and including `end`.
async fn read_to(stream: &mut TcpStream, end: &str) -> String {
    let mut text = String::new();
    while !text.ends_with(end) {
        text.push(stream.read_u8().await.unwrap_or_else(|error| panic!("{error}: {text}")).into());
    }
    text
}

#[tokio::test(flavor = "multi_thread")]
async fn a_token_that_is_revoked_before_the_body_comes_does_nothing() {
    let cluster = hollow_cluster(1, 1).await;
    let api = Api::of(&cluster, "server-1");
    for (line, body) in [
        ("POST /v1/tokens", r#"{"name": "successor", "role": "admin"}"#),
        ("POST /v1/join-tokens", r#"{"role": "server"}"#),
    ] {
        let made =
            api.expect(200, "POST /v1/tokens", r#"{"name": "leaver", "role": "admin"}"#).await;
        let head = head(line, made["token"].as_str().unwrap(), body, "Expect: 100-continue\r\n");
        let mut stream = connect(&cluster).await;
        stream.write_all(head.as_bytes()).await.unwrap();
        read_to(&mut stream, "100 Continue\r\n\r\n").await;
        api.expect(200, "DELETE /v1/tokens/leaver", "").await;
        stream.write_all(body.as_bytes()).await.unwrap();
        assert_eq!(read_to(&mut stream, "\r\n").await, "HTTP/1.1 401 Unauthorized\r\n", "{line}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn after_a_refusal_a_connection_works_or_was_said_to_close() {
    let cluster = hollow_cluster(1, 1).await;
    let body = " ".repeat(100_000);
    let mut stream = connect(&cluster).await;
    for line in ["PUT /v1/jobs/a", "POST /v1/jobs/a/plan", "GET /v1/jobs"] {
        stream.write_all((head(line, "wrong", &body, "") + &body).as_bytes()).await.unwrap();
        let answer = read_to(&mut stream, "}}").await;
        assert!(answer.starts_with("HTTP/1.1 401"), "{answer}");
    }
    for line in ["PUT /v1/nothing", "PUT /v1/fleet"] {
        let mut stream = connect(&cluster).await;
        stream.write_all(head(line, "wrong", &body, "").as_bytes()).await.unwrap();
        let answer = read_to(&mut stream, "}}").await;
        assert!(answer.contains("connection: close"), "{answer}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_write_has_its_audit_line_though_its_client_has_hung_up() {
    let cluster = hollow_cluster(1, 1).await;
    let api = Api::of(&cluster, "server-1");
    for number in 0..100 {
        let (line, body) = (format!("PUT /v1/secrets/s{number}"), r#"{"value": "x"}"#);
        let request = head(&line, cluster.target().token.expose(), body, "") + body;
        let mut stream = connect(&cluster).await;
        stream.write_all(request.as_bytes()).await.unwrap();
        std::thread::sleep(Duration::from_micros(30 * number));
        drop(stream);
        sleep(Duration::from_millis(2)).await;
    }
    // The lane answers in order, so it has dealt with all that came before this.
    api.expect(200, "PUT /v1/secrets/last", r#"{"value": "x"}"#).await;
    for secret in api.get("/v1/secrets").await["secrets"].as_array().unwrap() {
        let line = format!("PUT /v1/secrets/{} ", secret["name"].as_str().unwrap());
        common::eventually(&line, async || cluster.log("server-1").contains(&line).then_some(()))
            .await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn every_route_refuses_a_parameter_or_a_field_that_it_does_not_declare() {
    let cluster = hollow_cluster(1, 1).await;
    let api = Api::of(&cluster, "server-1");
    api.until(200, "PUT /v1/jobs/web", SERVICE).await;
    let document = api.get("/v1/openapi.json").await;
    let paths = document["paths"].as_object().unwrap();
    assert!(paths.len() > 30);
    for (path, operations) in paths {
        for (method, operation) in operations.as_object().unwrap() {
            let line = format!("{} {}", method.to_uppercase(), path.replace("{name}", "web"));
            let answer = api.expect(400, &format!("{line}?dry_run=true"), "").await;
            assert_eq!(answer["error"]["field"], "dry_run", "{line}");
            if operation["requestBody"].is_null() {
                let answer = api.expect(400, &line, r#"{"replica": 1}"#).await;
                assert_eq!(answer["error"]["field"], "replica", "{line}");
                api.expect(400, &line, "replica=1").await;
            }
        }
    }
    assert_eq!(job_names(&api).await, ["web"]);
    for (version, nothing) in (2..).zip(["", " {}\n", "null"]) {
        let answer = api.expect(200, "POST /v1/jobs/web/restart?task=&", nothing).await;
        assert_eq!(answer["version"], version);
    }
}
