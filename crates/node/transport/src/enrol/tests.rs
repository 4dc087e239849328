//! Both halves of enrolment, over HTTPS on loopback.

use std::{
    fs,
    os::unix::fs::PermissionsExt,
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use axum::{Json, http::StatusCode, routing::post};
use serde_json::json;
use tailbound_model::UnixMillis;

use super::*;
use crate::{
    Authority, DataDir, Identity, NodeName, Role, clock, https, identity::Key, testing::pair,
    trust::generate_key,
};

const MINUTE_MS: u64 = 60_000;
const DAY_MS: u64 = 24 * 60 * MINUTE_MS;

fn name(text: &str) -> NodeName {
    text.parse().unwrap()
}

/// A server that is unavailable for its first request, and whose clock runs ten minutes fast.
struct Server {
    authority: Arc<Authority>,
    identity: Identity,
    url: JoinUrl,
}

impl Server {
    fn start() -> Self {
        let authority = Authority::from_pem(&Authority::generate().unwrap().to_pem()).unwrap();
        let identity = authority.identity(Role::Server, name("s1"), &[]).unwrap();
        let port = https::listen(([127, 0, 0, 1], 0).into(), &identity).unwrap();
        let url = format!("https://{}", port.local_addr()).parse().unwrap();
        let (authority, requests) = (Arc::new(authority), Arc::new(AtomicU64::new(0)));
        let issuer = authority.clone();
        let join = async move |Json(request)| {
            let failure = |status, message: String| {
                (
                    StatusCode::from_u16(status).unwrap(),
                    Json(json!({"error": {"message": message}})),
                )
            };
            if requests.fetch_add(1, Relaxed) == 0 {
                return Err(failure(503, "starting".into()));
            }
            let now = UnixMillis(clock::wall().0 + 10 * MINUTE_MS);
            let claim =
                issuer.check(request, now).map_err(|no| failure(no.status(), no.to_string()));
            claim.map(|claim| Json(issuer.issue(&claim, now).unwrap()))
        };
        tokio::spawn(
            axum::serve(port, axum::Router::new().route(JOIN_PATH, post(join))).into_future(),
        );
        Self { authority, identity, url }
    }

    fn token(&self, role: Role, names: Names) -> JoinToken {
        self.authority.join_token(
            role,
            names,
            UnixMillis(clock::wall().0 + DAY_MS),
            Default::default(),
        )
    }

    fn args(&self, folder: &Path, node: &str, token: &str) -> NodeArgs {
        fs::write(folder.join("token"), format!("\u{feff}{token}\r\n")).unwrap();
        NodeArgs {
            name: Some(name(node)),
            data_dir: folder.join("data"),
            join: vec![self.url.clone()],
            join_token_file: Some(folder.join("token")),
        }
    }

    /// An identity that was issued `days` ago.
    fn aged(&self, role: Role, days: u64) -> Identity {
        let identity = self.authority.identity(role, name("n1"), &[]).unwrap();
        let then = UnixMillis(clock::wall().0 - days * DAY_MS);
        let old = self
            .authority
            .certify(
                identity.peer(),
                (Default::default(), &identity.labels()),
                &[],
                &*identity.0.key.pair,
                then,
            )
            .unwrap();
        identity.replace_certificate(&old).unwrap();
        identity
    }
}

async fn until_renewed(dir: &DataDir) {
    let fresh = UnixMillis(clock::wall().0 + 89 * DAY_MS);
    let poll = async {
        while Identity::load(dir).unwrap().unwrap().expires() < fresh {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(60), poll).await.expect("no renewal was stored");
}

#[tokio::test]
async fn a_node_joins_once_and_then_starts_with_no_server() {
    let (server, folder) = (Server::start(), tempfile::tempdir().unwrap());
    let args =
        server.args(folder.path(), "h1", &server.token(Role::Agent, Names::Unused).to_string());
    let Node { identity, dir } = args.enrol(Role::Agent).await.unwrap();
    assert_eq!(pair(&identity, &server.identity).await.1.peer.to_string(), "agent h1");
    let mode = |path| fs::metadata(dir.path().join(path)).unwrap().permissions().mode() & 0o777;
    assert_eq!(["", "tls", "tls/node.key"].map(mode), [0o711, 0o700, 0o600]);

    let alone = NodeArgs { name: None, join: Vec::new(), join_token_file: None, ..args.clone() };
    assert_eq!(alone.load_or_join(&dir, Role::Agent, &[]).await.unwrap().peer(), identity.peer());
    let renamed = NodeArgs { name: Some(name("h2")), ..args };
    assert!(
        renamed.load(&dir, Role::Agent).unwrap_err().to_string().contains("belongs to agent h1")
    );
}

#[tokio::test]
async fn a_certificate_that_a_fast_clock_signed_is_accepted_once_the_clock_is_right() {
    let server = Server::start();
    let identity = server.authority.identity(Role::Agent, name("n1"), &[]).unwrap();
    let (key, then) = (&*identity.0.key.pair, UnixMillis(clock::wall().0 + 45 * DAY_MS));
    let about = (Default::default(), &identity.labels());
    let early = server.authority.certify(identity.peer(), about, &[], key, then).unwrap();
    identity.replace_certificate(&early).unwrap();
    assert_eq!(pair(&identity, &server.identity).await.1.peer.to_string(), "agent n1");
}

#[tokio::test]
async fn a_token_admits_only_what_it_names() {
    let (server, other) = (Server::start(), Server::start());
    let agent = |names| server.token(Role::Agent, names);
    let mut promoted = server.token(Role::Relay, Names::Unused);
    promoted.terms.role = Role::Agent;
    let zone = [("zone".into(), "a".into())].into();
    let mut unlabelled = server.authority.fix_labels(agent(Names::Unused), zone);
    unlabelled.labels.clear();
    let expired =
        server.authority.join_token(Role::Agent, Names::Unused, clock::wall(), Default::default());
    for (token, reason) in [
        (agent(Names::Exactly(name("h2"))).to_string(), "only for the name h2"),
        (agent(Names::StartingWith(name("h1-"))).to_string(), "names that start with h1-"),
        (server.token(Role::Relay, Names::Unused).to_string(), "for relays, not agents"),
        (expired.to_string(), "expired 10m"),
        (unlabelled.to_string(), "not issued by this cluster"),
        (promoted.to_string(), "not issued by this cluster"),
        (other.token(Role::Agent, Names::Unused).to_string(), "belongs to another cluster"),
        (agent(Names::Unused).to_string()[..100].into(), "copied whole"),
    ] {
        let folder = tempfile::tempdir().unwrap();
        let error = server.args(folder.path(), "h1", &token).enrol(Role::Agent).await.unwrap_err();
        assert!(format!("{error:#}").contains(reason), "{error:#}");
    }
}

#[tokio::test]
async fn many_hosts_join_in_a_few_requests() {
    let server = Server::start();
    let names: Vec<_> = (0..=MAX_NAMES).map(|n| name(&format!("hollow-{n}"))).collect();
    let token = server.token(Role::Agent, Names::StartingWith(name("hollow-")));
    let hosts = join_many(std::slice::from_ref(&server.url), &token, &names).await.unwrap();
    assert!(hosts.iter().map(Identity::name).eq(&names));
    assert_eq!(pair(&hosts[MAX_NAMES], &server.identity).await.1.peer.name, names[MAX_NAMES]);
}

#[tokio::test]
async fn an_ageing_certificate_is_renewed_without_a_token() {
    let (server, folder) = (Server::start(), tempfile::tempdir().unwrap());
    let mut args = server.args(folder.path(), "n1", "");
    args.join.push(server.url.clone());
    server
        .aged(Role::Relay, 31)
        .store(&DataDir::lock(&args.data_dir, Role::Relay).unwrap())
        .unwrap();
    let Node { identity, dir } = args.enrol(Role::Relay).await.unwrap();
    until_renewed(&dir).await;
    assert_eq!(identity.expires(), Identity::load(&dir).unwrap().unwrap().expires());
}

#[tokio::test]
async fn a_server_renews_even_an_expired_certificate_and_its_open_port_presents_the_new_one() {
    let (server, folder) = (Server::start(), tempfile::tempdir().unwrap());
    let (expired, dir) =
        (server.aged(Role::Server, 100), DataDir::lock(folder.path(), Role::Server).unwrap());
    expired.store(&dir).unwrap();
    let port = https::listen(([127, 0, 0, 1], 0).into(), &expired).unwrap();
    let url = format!("https://{}", port.local_addr());
    tokio::spawn(axum::serve(port, axum::Router::new()).into_future());
    let client = https::client(Some(expired.authority_pem())).unwrap().build().unwrap();
    assert!(client.get(&url).send().await.unwrap_err().is_connect());

    let pem = server.authority.to_pem();
    tokio::spawn(renew_locally(expired, dir.clone(), Vec::new(), move || Some(pem.clone())));
    until_renewed(&dir).await;
    assert_eq!(client.get(&url).send().await.unwrap().status(), 404);
}

#[tokio::test]
async fn a_certificate_renews_only_itself_and_cannot_pose_as_the_api() {
    let (server, other) = (Server::start(), Server::start());
    let renew = |holder: &Identity, key: &Key, role, node| {
        let credential = Credential::Certificate(holder.0.current.load().pem.clone());
        let addresses = ["127.0.0.1".into()];
        let request = client::request(credential, key, (role, &[name(node)]), &addresses).unwrap();
        server.authority.check(request, clock::wall()).map_err(|refusal| refusal.status())
    };
    let (relay, stranger) =
        (server.aged(Role::Relay, 0), Key::new(generate_key().unwrap()).unwrap());
    assert_eq!(renew(&relay, &stranger, Role::Relay, "n1").unwrap_err(), 403);
    assert_eq!(renew(&relay, &relay.0.key, Role::Relay, "n2").unwrap_err(), 403);
    assert_eq!(renew(&relay, &relay.0.key, Role::Server, "n1").unwrap_err(), 403);
    for holder in [server.aged(Role::Relay, 91), other.aged(Role::Relay, 0)] {
        assert_eq!(renew(&holder, &holder.0.key, Role::Relay, "n1").unwrap_err(), 401);
    }

    let claim = renew(&relay, &relay.0.key, Role::Relay, "n1").unwrap();
    let issued = server.authority.issue(&claim, clock::wall()).unwrap();
    relay.replace_certificate(&issued.certificates[0]).unwrap();
    let port = https::listen(([127, 0, 0, 1], 0).into(), &relay).unwrap();
    let url = format!("https://{}", port.local_addr());
    tokio::spawn(axum::serve(port, axum::Router::new()).into_future());
    let client = https::client(Some(relay.authority_pem())).unwrap().build().unwrap();
    assert!(client.get(url).send().await.unwrap_err().is_connect());
}

#[test]
fn a_token_is_never_sent_in_the_clear() {
    let url = |text: &str| text.parse::<JoinUrl>().map(|url| url.to_string()).ok();
    assert_eq!(url(" s1.example:7401/").unwrap(), "https://s1.example:7401");
    assert_eq!(url("127.0.0.1:7401").unwrap(), "http://127.0.0.1:7401");
    assert_eq!(url("http://[::1]:7401").unwrap(), "http://[::1]:7401");
    assert_eq!(url("http://s1.example:7401"), None);
}
