//! curl, nghttp and a gRPC client at a gateway, with certificates from openssl.

use std::{fs, process::Command};

use tailbound_client::api::{NewRevocation, NodeRole};
use tailbound_devcluster::{Cluster, Config};
use tailbound_model::Secret;

use crate::{
    calls::grpc_program,
    common::{self, eventually, small_config},
    discovery::monitoring_file,
    python::{self, PYTHON},
};

pub const EXPIRY: &str = "tailbound_gateway_certificate_expiry_seconds";
const RSA: &str = "genrsa -traditional 2048";
const EC: &str = "ecparam -genkey -name prime256v1";
const EXPOSE: &str = "expose = { host = 'shop.example', tls = 'cert' }";

/// Runs a script in the cluster's folder, and gives its output if it succeeds.
fn shell(cluster: &Cluster, script: &str) -> Option<String> {
    let output =
        Command::new("sh").args(["-ec", script]).current_dir(cluster.dir()).output().unwrap();
    output.status.success().then(|| String::from_utf8(output.stdout).unwrap())
}

/// A new key and its certificate, which is also left in `site.pem`.
fn certificate(cluster: &Cluster, key: &str, host: &str) -> Secret {
    let request =
        format!("req -x509 -key site.key -subj /CN=site -addext subjectAltName=DNS:{host}");
    let script = format!("openssl {key} | tee site.key; openssl {request} | tee site.pem");
    Secret::new(&*shell(cluster, &script).unwrap())
}

async fn until_trusted(cluster: &Cluster, flags: &str) -> String {
    let port = cluster.node("gateway-1").https.unwrap().port();
    let curl = format!(
        "curl -f --noproxy '*' --cacert site.pem --resolve shop.example:{port}:127.0.0.1 {flags} \
         -o /dev/null -w '%{{http_version}}' https://shop.example:{port}/key/1"
    );
    eventually("curl to succeed", async || shell(cluster, &curl)).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_certificate_is_checked_served_rotated_and_kept_only_encrypted() {
    let mut cluster = common::start(Config { gateways: 1, ..small_config(1) }).await;
    let client = cluster.client();
    let job =
        format!("name = 'web'\ncommand = ['$TAILBOUND', 'lab', 'service']\ncpu = 0.1\n{EXPOSE}");
    client.set_secret("cert", certificate(&cluster, EC, "other.example")).await.unwrap();
    let refusal = client.apply(&common::job(&cluster, &job), None).await.unwrap_err().to_string();
    assert!(refusal.contains("is for other.example, and not for shop.example"), "{refusal}");
    client.set_secret("cert", certificate(&cluster, RSA, "shop.example")).await.unwrap();
    common::submit(&cluster, &job).await;
    assert_eq!(until_trusted(&cluster, "").await, "2");
    assert_eq!(until_trusted(&cluster, "--http1.1 --tls-max 1.2").await, "1.1");
    let https = cluster.node("gateway-1").https.unwrap();
    let nghttp = format!("nghttp -nv -m 50 -H ':authority: shop.example' https://{https}/key/1");
    assert_eq!(shell(&cluster, &nghttp).unwrap().matches(":status: 200").count(), 50);
    let metrics =
        format!("curl --noproxy '*' {}", cluster.node("gateway-1").metrics.as_ref().unwrap());
    assert!(shell(&cluster, &metrics).unwrap().contains(&format!("{EXPIRY}{{host=\"shop.example")));
    assert!(fs::read_to_string(monitoring_file("alerts.yml")).unwrap().contains(EXPIRY));

    let without_key = Secret::new(&*shell(&cluster, "cat site.pem").unwrap());
    let refusal = client.set_secret("cert", without_key).await.unwrap_err().to_string();
    assert!(refusal.contains("no private key"), "{refusal}");
    client.set_secret("cert", certificate(&cluster, EC, "shop.example")).await.unwrap();
    until_trusted(&cluster, "").await;
    assert_eq!(
        shell(&cluster, "grep -rlF -- $(tail -n 3 site.key | head -n 1) gateway-1 relay-1 host-1"),
        None
    );

    let node = NewRevocation { role: NodeRole::Gateway, name: "gateway-1".into() };
    client.revoke_node(&node).await.unwrap();
    let refused = "grep '403.*was revoked' gateway-1.log";
    eventually("the servers to refuse the gateway", async || shell(&cluster, refused)).await;
    for node in ["server-1", "gateway-1"] {
        cluster.kill(node).unwrap();
    }
    cluster.restart("gateway-1").unwrap();
    until_trusted(&cluster, "").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_grpc_channel_over_tls_reaches_every_replica_with_its_streams_and_trailers() {
    let cluster = common::start(Config { gateways: 1, ..small_config(2) }).await;
    let folder = python::install("grpc_calls.py");
    cluster.client().set_secret("cert", certificate(&cluster, EC, "shop.example")).await.unwrap();
    let fields = "name = 'api'\ncpu = 0.1\nprotocol = 'grpc'\nready = { tcp = true }\nreplicas = 2";
    let program = grpc_program(&folder, "serve");
    common::submit(&cluster, &format!("{fields}\nidempotent = ['t.T/Who']\n{program}\n{EXPOSE}"))
        .await;
    common::ready_tasks(&cluster, "api", 2).await;
    until_trusted(&cluster, "-H 'content-type: text/plain' -H 'te: trailers' -d ''").await;
    let output = Command::new(PYTHON)
        .arg(folder.path().join("grpc_calls.py"))
        .args([
            "call-gateway",
            &cluster.node("gateway-1").https.unwrap().to_string(),
            "shop.example",
        ])
        .arg(fs::read_to_string(cluster.dir().join("site.pem")).unwrap())
        .env("PYTHONPATH", folder.path().join("packages"))
        .output()
        .unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
}
