//! Uplinks, two levels of relays and hubs, over real TLS connections on loopback.

use std::{
    collections::BTreeMap,
    path::Path,
    sync::{Arc, mpsc},
    time::Duration,
};

use tailbound_archive::Archive;
use tailbound_feed::{Channel, Down, FromHost, History, Opening, Up};
use tailbound_hierarchy::{
    Account, AccountQuery, Answer, AskError, Asked, Hub, HubEvents, JobWindow, LogChunk, LogQuery,
    Member, Provisional, Question, Request, Uplink, WindowQuery,
    relay::{Above, Relay},
};
use tailbound_model::{Incarnation, JobId, Millicores, Resources, TaskId, Template, Version};
use tailbound_patience::eventually;
use tailbound_sketch::Recorder;
use tailbound_transport::{Listener, MAX_FRAME_BYTES, Role, connect, testing::TestAuthority};
use tailbound_wire::{Assignment, Desired, Digest, Hello, TaskAssignment};
use tokio::{runtime::Runtime, time::sleep};

const JOB: JobId = JobId(1);

struct Server {
    hub: Hub,
    events: HubEvents,
    member: Member,
    folder: tempfile::TempDir,
}

fn server(authority: &TestAuthority, name: &str) -> Server {
    server_in(tempfile::tempdir().unwrap(), authority, name)
}

fn server_in(folder: tempfile::TempDir, authority: &TestAuthority, name: &str) -> Server {
    let identity = authority.identity(Role::Server, name);
    let listener = Listener::bind(([127, 0, 0, 1], 0).into(), &identity, Hub::CALLERS).unwrap();
    let member = Member { name: name.parse().unwrap(), address: listener.local_addr().to_string() };
    let (hub, events) = Hub::start(identity, listener, Archive::new(folder.path(), u64::MAX));
    Server { hub, events, member, folder }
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

fn counted(server: &Server) -> u64 {
    server.hub.excerpt(0, u64::MAX).of(JOB).series.requests().count()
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
    let all_have = async |servers: &[Server], seconds: u64| {
        let exact = || servers.iter().all(|server| counted(server) == seconds * 1200);
        eventually(&format!("{seconds} seconds are exact on every replica"), exact).await;
    };

    close(&hosts, first);
    all_have(&servers, 1).await;

    // What the paused relay was sent comes out late, after the hosts have sent it another way.
    let paused = leaves[0].pause();
    close(&hosts, first + 1);
    all_have(&servers, 2).await;
    drop(paused);

    top.pop();
    close(&hosts, first + 2);
    all_have(&servers, 3).await;

    // The newcomer has an address that no relay was given, and the only seed is gone.
    servers[2] = server(&authority, "d");
    introduce(&servers);
    close(&hosts, first + 3);
    all_have(&servers, 4).await;
    eventually("all deltas are released", || hosts.iter().all(|h| h.stats().backlog == 0)).await;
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
async fn a_server_that_misses_a_host_answers_with_its_peers_count() {
    let authority = TestAuthority::default();
    let servers = ["a", "b"].map(|name| server(&authority, name));
    // Neither names the other yet, so each relay keeps to its one server and no history is copied.
    let relays = servers.each_ref().map(|server| {
        RelayNode::start(&authority, Above::Servers(vec![server.member.address.clone()]))
    });
    let hosts = relays.each_ref().map(|relay| {
        let identity = authority.identity(Role::Agent, "host");
        Uplink::start(identity, vec![relay.address.clone()], hello("host")).0
    });
    let second = servers[0].hub.now().0 / 1000;
    close(&hosts, second);
    close(&hosts[1..], second + 1);
    // So far ahead that it stays unsettled, and is not short.
    let unsettled = second + 28;
    let mut recorder = Recorder::default();
    recorder.record_many(Duration::from_millis(3), false, 7);
    hosts[1].sketches(None, vec![JobWindow::of_spans(JobId(2), unsettled, recorder.summary())]);
    let newest = || WindowQuery::requests(JobId(2), unsettled..unsettled + 1, 1);
    eventually("the first server to give the second up", || {
        let settled = servers[0].hub.now().0 / 1000 > second + 5;
        let ahead = servers[1].hub.excerpt(0, u64::MAX).of(JobId(2)).series.requests().count();
        settled && ahead == 7 && servers.each_ref().map(counted) == [100, 200]
    })
    .await;
    drop(relays);
    introduce(&servers);

    let fullest = async {
        loop {
            let query = WindowQuery::requests(JOB, second..second + 2, 1);
            let (windows, _) = servers[0].hub.latency(query).await;
            if windows.iter().map(|w| (w.sketch.count(), w.coverage)).eq([(100, 1.0); 2])
                && servers[0].hub.latency(newest()).await.0.iter().map(|w| w.sketch.count()).eq([7])
            {
                return;
            }
            sleep(Duration::from_millis(20)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(60), fullest).await.expect("the peer's window");
    assert_eq!(counted(&servers[0]), 100);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_full_relay_turns_a_host_away_until_another_leaves() {
    let authority = TestAuthority::default();
    let server = server(&authority, "a");
    let above = Above::Servers(vec![server.member.address.clone()]);
    let relay = RelayNode::with_room(&authority, above, 2);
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
    assert!(shows("children 2") && counted(&server) == 0);

    drop(first);
    eventually("the late host's window", || counted(&server) == 100).await;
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
async fn a_window_is_on_the_disk_by_the_time_that_it_is_shown() {
    let authority = TestAuthority::default();
    let server = server(&authority, "a");
    let relay = RelayNode::start(&authority, Above::Servers(vec![server.member.address.clone()]));
    let identity = authority.identity(Role::Agent, "host");
    let hosts = [Uplink::start(identity, vec![relay.address.clone()], hello("host")).0];
    let first = server.hub.now().0 / 1000;
    // More than one, since a regular checkpoint may happen to fall in between.
    for seconds in 1..=3 {
        close(&hosts, first + seconds);
        eventually("the second", || counted(&server) == 100 * seconds).await;
        let query = WindowQuery::requests(JOB, first..first + 10, 10);
        let windows = loop {
            if let (windows, Ok(())) = server.hub.latency(query.clone()).await {
                break windows;
            }
            sleep(Duration::from_millis(20)).await;
        };
        assert_eq!(windows[0].sketch.count(), 100 * seconds);
        let after_crash = tempfile::tempdir().unwrap();
        let [from, to] = [&server.folder, &after_crash].map(|it| it.path().join("history.redb"));
        std::fs::write(to, read_at_rest(&from)).unwrap();
        let kept = Archive::new(after_crash.path(), u64::MAX).load().unwrap();
        let windows = History::resume(Incarnation(1), first, kept).latency(JOB, 0..first + 10, 1);
        assert_eq!(windows.iter().map(|it| it.sketch.count()).sum::<u64>(), 100 * seconds);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_history_that_cannot_be_opened_is_not_taken_for_an_empty_one() {
    let folder = tempfile::tempdir().unwrap();
    let file = folder.path().join("history.redb");
    std::fs::create_dir(&file).unwrap();
    let server = server_in(folder, &TestAuthority::default(), "a");
    let has_history = async || server.hub.caught_up(tokio::time::Instant::now()).await;
    server.hub.flush().await;
    assert_eq!(has_history().await, Err(Provisional::Unreadable));
    let query = AccountQuery { seconds: 0..u64::MAX, ..AccountQuery::default() };
    assert_eq!(server.hub.account(&query).1, Err(Provisional::Unreadable));
    std::fs::remove_dir(file).unwrap();
    server.hub.flush().await;
    assert_eq!((has_history().await, server.hub.account(&query).1), (Ok(()), Ok(())));
}

/// The file as it was at one moment, though it may be written at any.
fn read_at_rest(path: &Path) -> Vec<u8> {
    loop {
        let [first, second] = [(); 2].map(|()| std::fs::read(path).unwrap());
        if first == second {
            return first;
        }
    }
}

fn in_a_minute() -> tokio::time::Instant {
    tokio::time::Instant::now() + Duration::from_secs(60)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_reader_of_a_starting_server_is_answered_at_its_own_deadline() {
    let authority = TestAuthority::default();
    let (own, silent) =
        (server(&authority, "a"), std::net::TcpListener::bind("127.0.0.1:0").unwrap());
    let address = silent.local_addr().unwrap().to_string();
    own.hub.set_members(vec![own.member.clone(), Member { name: "b".parse().unwrap(), address }]);
    tokio::select! {
        biased;
        _ = own.hub.caught_up(in_a_minute()) => panic!("the reader waited for the whole start"),
        hurried = own.hub.caught_up(tokio::time::Instant::now()) => {
            assert_eq!(hurried, Err(Provisional::Copying));
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn only_a_server_that_has_had_the_history_does_without_its_peers_word() {
    let authority = TestAuthority::default();
    let [founder, newcomer, restarted] = ["a", "b", "c"].map(|name| server(&authority, name));
    founder.hub.set_members(vec![founder.member.clone()]);
    founder.hub.set_leading(true);
    restarted.hub.flush().await;
    let disk = tempfile::tempdir().unwrap();
    let [from, to] = [&restarted.folder, &disk].map(|it| it.path().join("history.redb"));
    std::fs::write(to, read_at_rest(&from)).unwrap();
    let restarted = server_in(disk, &authority, "c");

    let silent = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let peer =
        Member { name: "d".parse().unwrap(), address: silent.local_addr().unwrap().to_string() };
    for server in [&founder, &newcomer, &restarted] {
        server.hub.set_members(vec![server.member.clone(), peer.clone()]);
    }
    eventually("the founder", || !founder.hub.is_copying_history()).await;
    sleep(Duration::from_secs(4)).await;
    assert!(newcomer.hub.is_copying_history() && restarted.hub.is_copying_history());
    assert_eq!(founder.hub.caught_up(in_a_minute()).await, Ok(()));
    assert_eq!(newcomer.hub.caught_up(in_a_minute()).await, Err(Provisional::Copying));
    let (_, settled) = newcomer.hub.latency(WindowQuery::requests(JOB, 0..60, 1)).await;
    assert_eq!(settled, Err(Provisional::Copying));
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
async fn servers_that_began_empty_take_each_others_word_only_if_no_other_is_silent() {
    let authority = TestAuthority::default();
    let servers = ["a", "b"].map(|name| server(&authority, name));
    let silent = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let address = silent.local_addr().unwrap().to_string();
    let mut members = Vec::from_iter(servers.iter().map(|server| server.member.clone()));
    members.push(Member { name: "c".parse().unwrap(), address });
    servers.iter().for_each(|server| server.hub.set_members(members.clone()));
    for server in &servers {
        assert_eq!(server.hub.caught_up(in_a_minute()).await, Err(Provisional::Copying));
    }
    introduce(&servers);
    eventually("both", || servers.iter().all(|server| !server.hub.is_copying_history())).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_account_has_what_only_a_peer_has_counted() {
    let authority = TestAuthority::default();
    let servers = ["a", "b"].map(|name| server(&authority, name));
    servers[1].hub.set_members(vec![servers[1].member.clone()]);
    servers[1].hub.set_leading(true);
    let above = Above::Servers(vec![servers[1].member.address.clone()]);
    let relay = RelayNode::start(&authority, above);
    let identity = authority.identity(Role::Agent, "host");
    let hosts = [Uplink::start(identity, vec![relay.address.clone()], hello("host")).0];
    let (name, promise) =
        ("web".parse().unwrap(), tailbound_model::Promise { targets: Vec::new(), rate: 1 });
    let no_hosts = std::iter::empty::<(_, std::iter::Empty<_>)>();
    servers[1].hub.expect(no_hosts, [(JOB, &name, &promise)].into_iter());
    let second = servers[1].hub.now().0 / 1000;
    close(&hosts, second);
    let query = AccountQuery { seconds: second..second + 1, ..AccountQuery::default() };
    let requests = |account: &Account| account.services.first().map(|it| it.2.sketch.count());
    eventually("the second", || requests(&servers[1].hub.account(&query).0) == Some(100)).await;

    let (mut account, _) = servers[0].hub.account(&query);
    assert_eq!(requests(&account), None);
    account.seconds = query.seconds.clone();
    servers[0].hub.set_members(servers.iter().map(|server| server.member.clone()).collect());
    servers[0].hub.complete(&mut account, query, Duration::from_secs(10)).await;
    assert_eq!(requests(&account), Some(100));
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
