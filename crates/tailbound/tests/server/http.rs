//! Plain HTTP to one server, with none of the client's retries.

use serde_json::Value;
use tailbound_devcluster::Cluster;

use crate::common;

/// A guaranteed job of one core.
pub const SERVICE: &str = r#"{"command": ["serve"], "promise": "p99 < 25ms at 100 rps"}"#;

/// One server, with the headers to send it.
#[derive(Clone)]
pub struct Api {
    http: reqwest::Client,
    url: String,
    headers: Vec<(&'static str, String)>,
}

/// A status of 0 stands for no answer.
#[derive(Debug)]
pub struct Answer {
    pub status: u16,
    pub body: Value,
}

impl Api {
    pub fn of(cluster: &Cluster, server: &str) -> Self {
        Self::at(cluster, cluster.node(server).api.clone().unwrap())
    }

    pub fn at(cluster: &Cluster, url: String) -> Self {
        Self::new(url, cluster.target().ca_pem.as_deref(), cluster.target().token.expose())
    }

    pub fn new(url: String, ca_pem: Option<&str>, token: &str) -> Self {
        let http = tailbound_transport::https::client(ca_pem).unwrap();
        Self { http: http.build().unwrap(), url, headers: Vec::new() }.token(token)
    }

    pub fn token(&self, token: &str) -> Self {
        self.header("authorization", &format!("Bearer {token}"))
    }

    pub fn header(&self, name: &'static str, value: &str) -> Self {
        let mut api = self.without(name);
        api.headers.push((name, value.into()));
        api
    }

    pub fn without(&self, name: &str) -> Self {
        let mut api = self.clone();
        api.headers.retain(|(held, _)| *held != name);
        api
    }

    /// `line` is a method and a path.
    pub async fn call(&self, line: &str, body: &str) -> Answer {
        let (method, path) = line.split_once(' ').unwrap();
        let mut request = self.http.request(method.parse().unwrap(), format!("{}{path}", self.url));
        for (name, value) in &self.headers {
            request = request.header(*name, value);
        }
        let Ok(response) = request.body(body.to_owned()).send().await else {
            return Answer { status: 0, body: Value::Null };
        };
        let (status, text) =
            (response.status().as_u16(), response.text().await.unwrap_or_default());
        Answer { status, body: serde_json::from_str(&text).unwrap_or(Value::String(text)) }
    }

    /// The body of an answer that must have `status`. A busy machine can cost the servers their
    /// leader at any time, so a 503, which applies nothing, is repeated.
    pub async fn expect(&self, status: u16, line: &str, body: &str) -> Value {
        let settled = async || Some(self.call(line, body).await).filter(|it| it.status != 503);
        let answer = common::eventually(line, settled).await;
        assert_eq!(answer.status, status, "{line}: {}", answer.body);
        answer.body
    }

    pub async fn get(&self, path: &str) -> Value {
        self.expect(200, &format!("GET {path}"), "").await
    }

    /// Repeats a request until it gets `status`.
    pub async fn until(&self, status: u16, line: &str, body: &str) -> Value {
        let wanted = async || Some(self.call(line, body).await).filter(|it| it.status == status);
        common::eventually(&format!("{status} for {line}"), wanted).await.body
    }
}
