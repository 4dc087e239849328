//! Uplinks, two levels of relays and hubs, over real TLS connections on loopback.

use std::{
    collections::BTreeMap,
    sync::{Arc, mpsc},
    time::Duration,
};

use parking_lot::Mutex;
use tailbound_feed::{Beacon, Channel, Down, FromHost, Load, Opening, Up};
use tailbound_hierarchy::{
    Answer, AskError, Asked, Hub, HubEvents, JobWindow, LogChunk, LogQuery, Member, Question,
    Request, Uplink,
    relay::{Above, Relay},
};
use tailbound_historian::Intake;
use tailbound_history::{Ideal, Life};
use tailbound_model::{Incarnation, JobId, Millicores, Resources, TaskId, Template, Version};
use tailbound_patience::eventually;
use tailbound_sketch::Recorder;
use tailbound_transport::{
    Listener, MAX_FRAME_BYTES, Role, clock, connect, testing::TestAuthority,
};
use tailbound_wire::{Assignment, Desired, Digest, Hello, TaskAssignment};
use tokio::{runtime::Runtime, time::sleep};

const JOB: JobId = JobId(1);

struct Server {
    hub: Hub,
    events: HubEvents,
    member: Member,
    intake: Arc<Intake>,
}

fn server(authority: &TestAuthority, name: &str) -> Server {
    let identity = authority.identity(Role::Server, name);
    let listener = Listener::bind(([127, 0, 0, 1], 0).into(), &identity, Hub::CALLERS).unwrap();
    let member = Member { name: name.parse().unwrap(), address: listener.local_addr().to_string() };
    let intake = Arc::<Intake>::default();
    let (hub, events) = Hub::start(identity, listener, intake.clone(), None);
    Server { hub, events, member, intake }
}

fn introduce(servers: &[Server]) {
    let members: Vec<_> = servers.iter().map(|server| server.member.clone()).collect();
    servers.iter().for_each(|server| server.hub.set_members(members.clone()));
}

/// A relay on a thread of its own, so that it can be paused. Dropping it kills it.
struct RelayNode {
    address: String,
    relay: Arc<Relay>,
    runtime: Option<Runtime>,
}

impl RelayNode {
    fn start(authority: &TestAuthority, above: Above) -> Self {
        Self::with_room(authority, above, 100)
    }

    fn with_room(authority: &TestAuthority, above: Above, max_hosts: usize) -> Self {
        let runtime =
            tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build();
        let (runtime, identity) = (runtime.unwrap(), authority.identity(Role::Relay, "relay"));
        let _inside = runtime.enter();
        let listener =
            Listener::bind(([127, 0, 0, 1], 0).into(), &identity, Relay::CALLERS).unwrap();
        let address = listener.local_addr().to_string();
        let relay = Relay::new(identity, max_hosts);
        runtime.spawn(relay.clone().serve(listener, above));
        Self { address, relay, runtime: Some(runtime) }
    }

    /// Until the result is dropped.
    fn pause(&self) -> mpsc::Sender<()> {
        let (resume, resumed) = mpsc::channel();
        self.runtime.as_ref().unwrap().spawn(async move { resumed.recv() });
        resume
    }
}

impl Drop for RelayNode {
    fn drop(&mut self) {
        self.runtime.take().unwrap().shutdown_background();
    }
}

fn addresses(relays: &[RelayNode]) -> Vec<String> {
    relays.iter().map(|relay| relay.address.clone()).collect()
}

fn hello(name: &str) -> Hello {
    Hello {
        host: name.parse().unwrap(),
        incarnation: Incarnation(1),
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
    }
}

/// Every host reports 100 requests for `second`.
fn close(hosts: &[Uplink], second: u64) {
    let mut recorder = Recorder::default();
    recorder.record_many(Duration::from_millis(3), false, 100);
    let window = JobWindow::of_spans(JOB, second, recorder.summary());
    hosts.iter().for_each(|host| host.sketches(Some(second), vec![window.clone()]));
}

/// Has the server seal what comes to it and send receipts, and returns what gives the requests that it has counted.
fn count_at(server: &Server) -> impl Fn() -> u64 + use<> {
    let (hub, intake, history) =
        (server.hub.clone(), server.intake.clone(), Arc::new(Mutex::new(Ideal::default())));
    let (shared, mut sealer, mut next) = (history.clone(), history.lock().sealer(clock::now()), 0);
    tokio::spawn(async move {
        loop {
            while let Some((frame, after)) = intake.next(next) {
                let up: Up = tailbound_codec::decode(&frame).unwrap();
                sealer.handle_bundle(clock::now(), up.into_bundle().unwrap());
                next = after;
            }
            let (time, no_lives) =
                ((clock::now(), hub.now().0 / 1000), std::iter::empty::<(_, [Life; 0])>());
            hub.send_receipts(shared.lock().seal(&mut sealer, time, no_lives).unwrap());
            sleep(Duration::from_millis(100)).await;
        }
    });
    move || {
        let history = history.lock();
        history
            .manifest
            .excerpt(0..u64::MAX, None, &*history)
            .unwrap()
            .of(JOB)
            .series
            .requests()
            .count()
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn counts_stay_exact_while_relays_pause_and_die_and_a_server_is_replaced() {
    let authority = TestAuthority::default();
    let mut servers: Vec<_> = ["a", "b", "c"].map(|name| server(&authority, name)).into();
    introduce(&servers);
    servers[0].hub.set_leading(true);
    let two = |above: Above| -> Vec<_> {
        (0..2).map(|_| RelayNode::start(&authority, above.clone())).collect()
    };
    let mut top = two(Above::Servers(vec![servers[2].member.address.clone()]));
    let leaves = two(Above::Relays(addresses(&top)));
    let start = |name: String| {
        Uplink::start(authority.identity(Role::Agent, &name), addresses(&leaves), hello(&name)).0
    };
    let hosts: Vec<_> = (0..12).map(|index| start(format!("host-{index}"))).collect();
    let first = servers[0].hub.now().0 / 1000 - 10;
    let counted = count_at(&servers[0]);
    // Only a later delta can show that one was lost, so the hosts go on closing idle seconds.
    let all_have = async |seconds: u64| {
        let (mut idle, mut at) = (first - 1000 * seconds, std::time::Instant::now());
        let exact = || {
            if at.elapsed() > Duration::from_secs(1) {
                (idle, at) = (idle + 1, std::time::Instant::now());
                hosts.iter().for_each(|host| host.sketches(Some(idle), Vec::new()));
            }
            counted() == seconds * 1200 && hosts.iter().all(Uplink::is_delivered)
        };
        eventually(&format!("{seconds} seconds are exact and have receipts"), exact).await;
    };

    close(&hosts, first);
    all_have(1).await;

    // What the paused relay was sent comes out late, after the hosts have sent it another way.
    let paused = leaves[0].pause();
    close(&hosts, first + 1);
    all_have(2).await;
    drop(paused);

    top.pop();
    close(&hosts, first + 2);
    all_have(3).await;

    // The newcomer has an address that no relay was given, and the only seed is gone.
    servers[2] = server(&authority, "d");
    introduce(&servers);
    close(&hosts, first + 3);
    all_have(4).await;
    eventually("the newcomer has relays", || servers[2].hub.relays() == 1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_host_hears_its_refusal_then_its_assignment_and_answers_a_follower() {
    let authority = TestAuthority::default();
    let mut servers: Vec<_> = ["a", "b"].map(|name| server(&authority, name)).into();
    introduce(&servers);
    servers[0].hub.set_leading(true);
    let relay =
        RelayNode::start(&authority, Above::Servers(vec![servers[0].member.address.clone()]));
    let (identity, sent) = (authority.identity(Role::Agent, "host"), hello("host"));
    let (uplink, mut log_requests) =
        Uplink::start(identity, vec![relay.address.clone()], sent.clone());

    assert_eq!(servers[0].events.requests.recv().await, Some(Request::Hello(sent.clone())));
    servers[0].hub.refuse(&sent.host, sent.incarnation, "too small".into());
    eventually("the refusal", || uplink.refusal().borrow().as_deref() == Some("too small")).await;

    let version = Version { epoch: 0, index: 5 };
    let assignment = Assignment {
        version,
        incarnation: sent.incarnation,
        tasks: BTreeMap::new(),
        removals: Vec::new(),
        sources: Vec::new(),
        roll_call: 0,
        freeze_batch: false,
        router_key: None,
        volume_disk: None,
    };
    servers[0].hub.publish(&sent.host, assignment.clone());
    eventually("the assignment", || uplink.assignments().borrow().as_deref() == Some(&assignment))
        .await;
    assert_eq!(*uplink.refusal().borrow(), None);

    let chunk =
        LogChunk { from: 3, bytes: b"output".to_vec(), end: 9, log: None, is_missing: false };
    let answer = Answer::Logs(chunk.clone());
    tokio::spawn(async move {
        while let Some(request) = log_requests.recv().await {
            drop(request.reply.send(Ok(answer.clone())));
        }
    });
    let query = LogQuery { task: TaskId(1), from: None, limit: 100, log: None };
    let stranger = "stranger".parse().unwrap();
    assert_eq!(servers[1].hub.logs(&stranger, query).await, Err(AskError::Unreachable(stranger)));
    let mut tries = 0;
    while servers[1].hub.logs(&sent.host, query).await != Ok(chunk.clone()) {
        tries += 1;
        assert!(tries < 300, "the follower never got the log");
        sleep(Duration::from_millis(100)).await;
    }
    assert!(servers[1].events.requests.is_empty());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_host_that_speaks_for_another_is_cut_off_and_cannot_go_round_the_relay() {
    let authority = TestAuthority::default();
    let mut server = server(&authority, "a");
    server.hub.set_leading(true);
    let relay = RelayNode::start(&authority, Above::Servers(vec![server.member.address.clone()]));
    let identity = authority.identity(Role::Agent, "ours");
    let say_hello = async |name: &str| {
        let mut connection = connect(&relay.address, &identity, &[Role::Relay]).await.unwrap();
        connection.send(&Opening::Channel(Channel::Urgent)).await.unwrap();
        connection.recv::<Down>().await.unwrap();
        let hello = hello(name);
        let up = Up::Host(hello.host.clone(), hello.incarnation, FromHost::Hello(hello));
        connection.send(&up).await.unwrap();
        connection
    };

    let mut forger = say_hello("theirs").await;
    let cut_off = async { while forger.recv::<Down>().await.is_ok() {} };
    tokio::time::timeout(Duration::from_secs(60), cut_off).await.unwrap();
    assert!(relay.relay.metrics().contains("\ntailbound_relay_impersonations_total 1\n"));
    let mut sly = say_hello("ours").await;
    assert_eq!(server.events.requests.recv().await, Some(Request::Hello(hello("ours"))));

    // The relay passes these on unread. Had the server hung up on it, the last would be lost too.
    let digest = |outer: &str, inner: &str| {
        let digest = Digest::idle(hello(inner).host, Incarnation(1), Version::default()).into();
        let message = FromHost::Digest { sequence: 1, echoes: Vec::new(), digest };
        tailbound_codec::encode(&Up::Host(hello(outer).host, Incarnation(1), message))
    };
    let honest = digest("ours", "ours");
    for frame in [
        &digest("ours", "theirs"),
        &honest[..honest.len() - 3],
        &honest,
        &digest("theirs", "theirs"),
    ] {
        sly.sender.queue_encoded(frame).unwrap();
    }
    sly.sender.flush().await.unwrap();
    assert_eq!(server.events.digests.recv().await.unwrap().digest.host.as_str(), "ours");
    while sly.recv::<Down>().await.is_ok() {}
    assert!(connect(&server.member.address, &identity, &[Role::Server]).await.is_err());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_full_relay_turns_a_host_away_until_another_leaves() {
    let authority = TestAuthority::default();
    let server = server(&authority, "a");
    let above = Above::Servers(vec![server.member.address.clone()]);
    let (relay, counted) = (RelayNode::with_room(&authority, above, 2), count_at(&server));
    let shows = |line: &str| relay.relay.metrics().contains(&format!("\ntailbound_relay_{line}\n"));
    let start = |name: &str| {
        let identity = authority.identity(Role::Agent, name);
        Uplink::start(identity, vec![relay.address.clone()], hello(name)).0
    };
    let [first, _second] = ["first", "second"].map(start);
    eventually("two hosts", || shows("children 2")).await;

    let late = [start("late")];
    close(&late, server.hub.now().0 / 1000);
    eventually("a refusal", || !shows("hosts_turned_away_total 0")).await;
    assert!(shows("children 2") && counted() == 0);

    drop(first);
    eventually("the late host's window", || counted() == 100).await;
}

/// A leader, a relay and a host that holds its first assignment.
struct Chain {
    leader: Server,
    uplink: Uplink,
    log_requests: tokio::sync::mpsc::Receiver<Asked>,
    _relay: RelayNode,
}

async fn chain(first: &Assignment) -> Chain {
    let authority = TestAuthority::default();
    let leader = server(&authority, "a");
    introduce(std::slice::from_ref(&leader));
    leader.hub.set_leading(true);
    leader.hub.publish(&hello("host").host, first.clone());
    let relay = RelayNode::start(&authority, Above::Servers(vec![leader.member.address.clone()]));
    let identity = authority.identity(Role::Agent, "host");
    let (uplink, log_requests) =
        Uplink::start(identity, vec![relay.address.clone()], hello("host"));
    eventually("the assignment", || uplink.assignments().borrow().is_some()).await;
    Chain { leader, uplink, log_requests, _relay: relay }
}

/// Each job has one task, with a quarter of a MiB of variables.
fn large_jobs(jobs: u64) -> Assignment {
    let mut template = Template::new(Vec::new());
    template.env.insert("TEXT".into(), "x".repeat(256 << 10));
    let template = Arc::new(template);
    let task = |job| TaskAssignment {
        job: JobId(job),
        job_name: "job".parse().unwrap(),
        index: 0,
        count: 1,
        batch: false,
        timeout: None,
        volume: None,
        user: None,
        load_test: None,
        cpu: Millicores(1),
        template: template.clone(),
        secrets: BTreeMap::new(),
        desired: Desired::Run,
        priors: Vec::new(),
        reliance: None,
        despite: Vec::new(),
        share: Default::default(),
        may_have_moved: false,
        is_replaced: false,
        revision: 0,
        secret_files: Default::default(),
        run: 0,
    };
    Assignment {
        version: Version { epoch: 0, index: jobs },
        incarnation: Incarnation(1),
        tasks: (1..=jobs).map(|job| (TaskId(job), task(job))).collect(),
        removals: Vec::new(),
        sources: Vec::new(),
        roll_call: 0,
        freeze_batch: false,
        router_key: None,
        volume_disk: None,
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_assignment_larger_than_a_frame_arrives_and_so_do_its_changes() {
    let jobs = (MAX_FRAME_BYTES >> 18) as u64 + 1;
    let Chain { leader, uplink, _relay, .. } = chain(&large_jobs(jobs)).await;
    assert!(uplink.assignments().borrow().as_deref() == Some(&large_jobs(jobs)));
    for more in 1..=3 {
        leader.hub.publish(&hello("host").host, large_jobs(jobs + more));
    }
    let last = large_jobs(jobs + 3);
    eventually("the changes", || uplink.assignments().borrow().as_deref() == Some(&last)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn readers_of_logs_wait_at_the_server_and_not_in_front_of_a_hosts_measurements() {
    let Chain { leader, mut log_requests, uplink: _uplink, _relay } = chain(&large_jobs(0)).await;
    let read = |task| {
        let (hub, query) =
            (leader.hub.clone(), LogQuery { task: TaskId(task), from: None, limit: 9, log: None });
        tokio::spawn(async move { hub.logs(&hello("host").host, query).await })
    };
    let readers = Vec::from_iter((0..12).map(read));
    let (mut answered, mut most_at_once) = (0, 0);
    while answered < readers.len() {
        let mut asked = vec![log_requests.recv().await.unwrap()];
        sleep(Duration::from_millis(100)).await;
        asked.extend(std::iter::from_fn(|| log_requests.try_recv().ok()));
        (answered, most_at_once) = (answered + asked.len(), most_at_once.max(asked.len()));
        for Asked { question, reply } in asked {
            let Question::Logs(query) = question else { panic!("{question:?}") };
            reply
                .send(Ok(Answer::Logs(LogChunk {
                    from: query.task.0,
                    bytes: Vec::new(),
                    end: 99,
                    log: None,
                    is_missing: false,
                })))
                .unwrap();
        }
    }
    assert!(most_at_once <= 4, "{most_at_once}");
    for (task, reader) in (0..).zip(readers) {
        assert_eq!(reader.await.unwrap().unwrap().from, task);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_server_whose_peers_are_slow_to_answer_does_not_go_by_what_it_knew() {
    let authority = TestAuthority::default();
    let (own, stalled) =
        (server(&authority, "a"), std::net::TcpListener::bind("127.0.0.1:0").unwrap());
    let address = stalled.local_addr().unwrap().to_string();
    own.hub.set_members(vec![own.member.clone(), Member { name: "b".parse().unwrap(), address }]);
    own.hub.listen_for(&"host".parse().unwrap());
    own.hub.consult_peers().await;
    // With no peer's word it has listened for itself, for long enough to have a verdict.
    assert_eq!(own.hub.absences().len(), 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_host_dials_relays_that_hang_up_on_it_ever_more_rarely() {
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let relays = vec![listener.local_addr().unwrap().to_string(); 8];
    let (identity, began) =
        (TestAuthority::default().identity(Role::Agent, "host"), std::time::Instant::now());
    let _host = Uplink::start(identity, relays, hello("host"));
    for _ in 0..5 {
        listener.accept().await.unwrap();
    }
    assert!(began.elapsed() > Duration::from_secs(4));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_host_whose_busy_relay_falls_silent_moves_to_the_first_other_that_answers() {
    let authority = TestAuthority::default();
    let relay = authority.identity(Role::Relay, "relay");
    let mut listener = Listener::bind(([127, 0, 0, 1], 0).into(), &relay, Relay::CALLERS).unwrap();
    let relays = vec![listener.local_addr().to_string(); 2];
    let _host = Uplink::start(authority.identity(Role::Agent, "host"), relays, hello("host"));
    let pulse = async |to: &mut tailbound_transport::Sender| {
        let beacon = Beacon {
            name: "server".parse().unwrap(),
            replica: Incarnation(1),
            sent: clock::now(),
            wall: clock::wall(),
            timing: Default::default(),
            leading: true,
            servers: 1,
            progress: Default::default(),
            shield: None,
        };
        to.send(&Down::Load(Load { limit: Some(0.5), ..Load::default() })).await?;
        to.send(&Down::Pulse(vec![beacon])).await
    };
    let mut silent = listener.accept().await;
    pulse(&mut silent.sender).await.unwrap();

    let (mut sender, mut receiver) = listener.accept().await.split();
    receiver.recv::<Opening>().await.unwrap();
    let pulses = async {
        while pulse(&mut sender).await.is_ok() {
            sleep(Duration::from_millis(50)).await;
        }
    };
    tokio::select! {
        first = receiver.recv::<Up>() => drop(first.expect("the host hung up")),
        () = pulses => panic!("the host hung up"),
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn lower_relays_share_their_hosts_evenly_between_top_relays() {
    let authority = TestAuthority::default();
    let server = server(&authority, "a");
    server.hub.set_leading(true);
    let top = [(); 2].map(|()| {
        RelayNode::start(&authority, Above::Servers(vec![server.member.address.clone()]))
    });
    let has = |relay: &RelayNode, count: u32| {
        relay.relay.metrics().contains(&format!("\ntailbound_relay_hosts {count}\n"))
    };
    let late = top[1].pause();
    let lower = [(); 4].map(|()| RelayNode::start(&authority, Above::Relays(addresses(&top))));
    let start = |(number, relay): (usize, &RelayNode)| {
        let name = format!("host-{number}");
        Uplink::start(
            authority.identity(Role::Agent, &name),
            vec![relay.address.clone()],
            hello(&name),
        )
    };
    let _hosts = Vec::from_iter(lower.iter().enumerate().map(start));
    eventually("all are at one", || has(&top[0], 4)).await;
    drop(late);
    eventually("half have moved", || top.iter().all(|relay| has(relay, 2))).await;
}
