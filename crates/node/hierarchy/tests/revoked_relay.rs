//! A host whose only relay is revoked and does not say so, or makes up assignments or revocations.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use tailbound_feed::{Down, FromHost, Opening, ToHost, Up};
use tailbound_hierarchy::{Sealer, Uplink};
use tailbound_model::{Incarnation, Resources, Version};
use tailbound_transport::{Connection, Identity, Listener, Register, Role, testing::TestAuthority};
use tailbound_wire::{Assignment, Hello};

const START: Incarnation = Incarnation(1);

fn to_host(message: ToHost) -> Down {
    Down::Host("host".parse().unwrap(), START, message)
}

fn seal(signer: &Identity, key: &[u8], down: Down) -> Down {
    let sealer = Sealer::new(signer.clone());
    sealer.learn(&"host".parse().unwrap(), START, key).unwrap();
    sealer.seal(down).unwrap()
}

fn start_host(identity: Identity, port: &Listener) -> Uplink {
    let hello = Hello {
        host: "host".parse().unwrap(),
        incarnation: START,
        address: String::new(),
        capacity: Resources::default(),
        labels: BTreeMap::new(),
        threads_per_core: None,
        missing_controls: Vec::new(),
        virtio: false,
        version: tailbound_model::cluster_version::LATEST,
        router_port: 0,
        may_be_copy: false,
        alive: Some(Default::default()),
    };
    let relays = vec![port.local_addr().to_string()];
    Uplink::start(identity, relays, hello).0
}

/// Plays the relay: has `signer` answer the host's challenge, and sends an assignment right behind.
/// Returns whether the host took it.
async fn is_obeyed(
    authority: &TestAuthority,
    signer: &Identity,
    wrap: impl Fn(&[u8], Down) -> Down,
) -> bool {
    let relay = authority.identity(Role::Relay, "relay");
    let mut port = Listener::bind(([127, 0, 0, 1], 0).into(), &relay, &[Role::Agent]).unwrap();
    let host = start_host(authority.identity(Role::Agent, "host"), &port);
    let Connection { mut sender, mut receiver, .. } = port.accept().await;
    receiver.recv::<Opening>().await.unwrap();
    sender.send(&Down::Pulse(Vec::new())).await.unwrap();
    let Up::Host(.., FromHost::Challenge(challenge)) = receiver.recv().await.unwrap() else {
        panic!("the challenge comes first");
    };
    let Up::Host(.., FromHost::Key(key)) = receiver.recv().await.unwrap() else {
        panic!("the key comes second");
    };
    let version = Version { epoch: 0, index: 9 };
    let assignment = Assignment {
        version,
        incarnation: START,
        tasks: BTreeMap::new(),
        removals: Vec::new(),
        sources: Vec::new(),
        roll_call: 0,
        freeze_batch: false,
        router_key: None,
        volume_disk: None,
    };
    sender
        .queue(&to_host(ToHost::Attestation(challenge, signer.attest(challenge).unwrap())))
        .unwrap();
    sender.send(&wrap(&key, to_host(ToHost::Assignment(Arc::new(assignment))))).await.unwrap();

    // The host reads in order, so it has seen the assignment by the time that it hangs up.
    let revoked = vec![("relay/relay".into(), Version { epoch: 9, index: 0 })];
    drop(sender.send(&Down::Revoked(revoked)).await);
    let hang_up = async { while receiver.recv::<Up>().await.is_ok() {} };
    tokio::time::timeout(Duration::from_secs(60), hang_up).await.unwrap();
    host.assignments().borrow().is_some()
}

#[tokio::test]
async fn a_host_obeys_a_relay_only_on_a_servers_word_that_it_is_not_revoked() {
    let authority = TestAuthority::default();
    let server = authority.identity(Role::Server, "server");
    let sealed = |key: &[u8], down| seal(&server, key, down);
    assert!(is_obeyed(&authority, &server, sealed).await);
    assert!(!is_obeyed(&authority, &authority.identity(Role::Relay, "relay"), sealed).await);
    server.revoke([("relay/relay".into(), Version { epoch: 1, index: 0 })]);
    assert!(!is_obeyed(&authority, &server, sealed).await);
}

#[tokio::test]
async fn an_answer_with_a_new_revocation_renews_no_lease() {
    let authority = TestAuthority::default();
    let server = authority.identity(Role::Server, "server");
    server.revoke([("relay/other".into(), Version { epoch: 1, index: 0 })]);
    assert!(!is_obeyed(&authority, &server, |key, down| seal(&server, key, down)).await);
}

#[tokio::test]
async fn a_host_takes_only_the_assignment_that_a_server_sealed_for_it() {
    let authority = TestAuthority::default();
    let server = authority.identity(Role::Server, "server");
    assert!(!is_obeyed(&authority, &server, |_, unsealed| unsealed).await);
    let relay = authority.identity(Role::Relay, "relay");
    assert!(!is_obeyed(&authority, &server, |key, down| seal(&relay, key, down)).await);
    let stranger = TestAuthority::default().identity(Role::Server, "server");
    let signed_by_stranger = |key: &[u8], down| {
        let Down::Host(.., ToHost::Sealed { body, .. }) = seal(&server, key, down) else {
            unreachable!()
        };
        let content = (("tailbound: a message for a host", "host", START), &body);
        let signature = tailbound_codec::encode(&stranger.sign(&content).unwrap()).into();
        to_host(ToHost::Sealed { body, signature })
    };
    assert!(!is_obeyed(&authority, &server, signed_by_stranger).await);
    let meant_for_another = |key: &[u8], down| {
        let Down::Host(_, start, message) = seal(&server, key, down) else { unreachable!() };
        Down::Host("other".parse().unwrap(), start, message)
    };
    assert!(!is_obeyed(&authority, &server, meant_for_another).await);
}

const LATER: Version = Version { epoch: 9, index: 0 };

/// A relay, its port, and a host that dials it.
fn relay_and_host(authority: &TestAuthority) -> (Identity, Listener, Identity, Uplink) {
    let relay = authority.identity(Role::Relay, "relay");
    let port = Listener::bind(([127, 0, 0, 1], 0).into(), &relay, &[Role::Agent]).unwrap();
    let identity = authority.identity(Role::Agent, "host");
    let host = start_host(identity.clone(), &port);
    (relay, port, identity, host)
}

#[tokio::test]
async fn a_relays_own_list_revokes_neither_a_host_nor_its_other_relays() {
    let (_relay, mut port, identity, host) = relay_and_host(&TestAuthority::default());
    let mut link = port.accept().await;
    link.recv::<Opening>().await.unwrap();
    for nodes in [&["agent/host", "relay/other"][..], &["relay/relay"]] {
        let list = nodes.iter().map(|node| (node.to_string(), LATER)).collect();
        link.sender.queue(&Down::Revoked(list)).unwrap();
    }
    link.sender.flush().await.unwrap();
    let hang_up = async { while link.recv::<Up>().await.is_ok() {} };
    tokio::time::timeout(Duration::from_secs(60), hang_up).await.unwrap();
    assert_eq!(*host.assignments().borrow(), None, "it was told to end its tasks");
    assert_eq!(*identity.revocations().borrow(), BTreeMap::new());
}

#[tokio::test]
async fn a_relays_refusal_ends_a_hosts_tasks_only_with_a_servers_signature() {
    let authority = TestAuthority::default();
    let revoked = vec![("agent/host".to_owned(), LATER)];
    for signer in [None, Some(Role::Relay), Some(Role::Server)] {
        let (relay, port, identity, host) = relay_and_host(&authority);
        relay.revoke(revoked.clone());
        let (nodes, (tokens, volume_hosts, roster)) = (revoked.clone(), Default::default());
        let register = Register { version: LATER, nodes, tokens, volume_hosts, roster };
        if signer == Some(Role::Server) {
            let server = authority.identity(Role::Server, "server");
            server.sign_register(register).unwrap();
            relay.learn_register(server.register_feed().next().await.remove(0)).unwrap();
        } else if signer.is_some() {
            relay.sign_register(register).unwrap();
        }
        let (address, mut port) = (port.local_addr(), port);
        tokio::spawn(async move { port.accept().await });
        let refusal = tailbound_transport::connect(address, &identity, &[Role::Relay]).await;
        assert!(refusal.unwrap_err().to_string().contains("revoked"));
        let is_believed = identity.has_revoked(identity.peer(), identity.generation());
        assert_eq!(is_believed, signer == Some(Role::Server), "{signer:?}");
        if is_believed {
            let mut assignments = host.assignments();
            let last = assignments.wait_for(Option::is_some).await.unwrap().clone().unwrap();
            assert!(host.is_dismissal(&last));
        }
    }
}
