//! A task's ports are watched from its launch to its end, and only for its own requests. Needs root
//! and Python.

use std::{
    io::{Read, Write},
    net::{SocketAddr, TcpListener, TcpStream},
    time::Duration,
};

use rustix::net::{self, AddressFamily, SocketType};
use tailbound_devcluster::Cluster;
use tokio::time::sleep;

use crate::{
    common::{self, eventually},
    ports::{ask, counted},
    python::PYTHON,
};

const GET: &str = "GET / HTTP/1.0\r\n\r\n";

/// Holds the requests for `/wait`. With ten it exits, and does so again at each start.
const SERVER: &str = "
import os, socket, time
if os.path.exists('spent'): os._exit(1)
time.sleep(float(os.environ.get('DELAY', 0)))
server, held = socket.create_server(('127.0.0.1', int(os.environ['PORT']))), []
answer = lambda link: (link.send(b'HTTP/1.0 200 OK' + bytes([13, 10] * 2)), link.close())
while len(held) < 10:
    link = server.accept()[0]
    request = link.recv(99)
    held.append(link) if b'/wait' in request else answer(link) if request else link.close()
os.mkdir('spent')
for link in held[:4]: answer(link)
os._exit(1)";

async fn submit(cluster: &Cluster, program: &str, fields: &str) {
    let command = format!("command = ['{PYTHON}', '-c', \"\"\"{program}\"\"\"]");
    let promise = "promise = 'p99 under 30 s at 10 rps'";
    common::submit(cluster, &format!("name = 'web'\ncpu = 0.1\n{promise}\n{command}\n{fields}"))
        .await;
}

async fn serve(cluster: &Cluster, program: &str, fields: &str) -> String {
    submit(cluster, program, fields).await;
    common::ready_tasks(cluster, "web", 1).await.remove(0).address.unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn last_answers_resets_and_refusals_count_through_a_crash_and_its_back_off() {
    let cluster = common::start(common::small_config(1)).await;
    let address = serve(&cluster, SERVER, "ready = { tcp = true }").await;
    let held = [(); 10].map(|()| {
        let mut stream = TcpStream::connect(&address).unwrap();
        stream.write_all(b"GET /wait HTTP/1.0\r\n\r\n").unwrap();
        stream
    });
    let answered = held.into_iter().filter(|mut it| it.read(&mut [0; 99]).is_ok_and(|n| n > 0));
    assert_eq!(answered.count(), 4);
    common::ready_tasks(&cluster, "web", 0).await;
    for _ in 0..30 {
        assert!(!ask(&address, GET));
        sleep(Duration::from_millis(100)).await;
    }
    assert_eq!(counted(&cluster, "web", 40).await, (40, 36));
}

#[tokio::test(flavor = "multi_thread")]
async fn an_agent_that_starts_during_a_back_off_counts_the_refusals() {
    let mut cluster = common::start(common::small_config(1)).await;
    let address = serve(&cluster, SERVER, "ready = { tcp = true }").await;
    let _held = [(); 10].map(|()| {
        let mut stream = TcpStream::connect(&address).unwrap();
        stream.write_all(b"GET /wait HTTP/1.0\r\n\r\n").unwrap();
        stream
    });
    common::ready_tasks(&cluster, "web", 0).await;
    let (before, _) = counted(&cluster, "web", 10).await;
    cluster.signal("host-1", rustix::process::Signal::TERM).unwrap();
    while cluster.reap().is_empty() {
        sleep(Duration::from_millis(20)).await;
    }
    cluster.restart("host-1").unwrap();
    eventually("refusals to count", async || {
        assert!(!ask(&address, GET));
        (counted(&cluster, "web", 0).await.1 > before).then_some(())
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn requests_that_end_just_before_their_agent_is_killed_count_once() {
    let mut cluster = common::start(common::small_config(1)).await;
    let address = serve(&cluster, SERVER, "ready = { tcp = true }").await;
    assert!((0..20).all(|_| ask(&address, GET)));
    // Long enough for the agent to read the packets, and too short for it to send their second.
    sleep(Duration::from_millis(500)).await;
    cluster.kill("host-1").unwrap();
    cluster.restart("host-1").unwrap();
    assert_eq!(counted(&cluster, "web", 20).await, (20, 0));
}

#[tokio::test(flavor = "multi_thread")]
async fn requests_to_a_task_that_has_closed_its_listener_count_under_the_next_agent() {
    const DRAINING: &str = "
import os, socket
server = socket.create_server(('127.0.0.1', int(os.environ['PORT'])))
while not (link := server.accept()[0]).recv(1, socket.MSG_PEEK): link.close()
server.close()
while link.recv(99): link.send(bytes([13, 10]).join([b'HTTP/1.1 204 OK', b'', b'']))";
    let mut cluster = common::start(common::small_config(1)).await;
    let address = serve(&cluster, DRAINING, "ready = { tcp = true, failures = 1000 }").await;
    let mut link = TcpStream::connect(&address).unwrap();
    let mut call = move || {
        link.write_all(b"GET / HTTP/1.1\r\n\r\n").unwrap();
        assert!(link.read(&mut [0; 99]).unwrap() > 0);
    };
    call();
    counted(&cluster, "web", 1).await;
    cluster.signal("host-1", rustix::process::Signal::TERM).unwrap();
    while cluster.reap().is_empty() {
        sleep(Duration::from_millis(20)).await;
    }
    cluster.restart("host-1").unwrap();
    eventually("its requests to count", async || {
        call();
        (counted(&cluster, "web", 0).await.0 > 1).then_some(())
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_slow_starters_first_requests_count() {
    let cluster = common::start(common::small_config(1)).await;
    let address = serve(&cluster, SERVER, "env = { DELAY = '12' }").await;
    eventually("it to listen", async || ask(&address, GET).then_some(())).await;
    assert!((1..20).all(|_| ask(&address, GET)));
    assert_eq!(counted(&cluster, "web", 20).await, (20, 0));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_promise_is_not_kept_by_a_published_task_that_never_listens() {
    let cluster = common::start(common::small_config(1)).await;
    let address = serve(&cluster, "import time; time.sleep(600)", "").await;
    eventually("its refusals to show", async || {
        assert!(!ask(&address, GET));
        let report = cluster.client().report(Default::default()).await.ok()?.promises.pop()?;
        (report.unread > 0 && report.kept != Some(true)).then_some(())
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn another_programs_call_from_a_tasks_unused_port_is_no_request() {
    let mut cluster = common::start(common::small_config(1)).await;
    let address = serve(&cluster, "import time; time.sleep(600)", "").await;
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let socket = net::socket(AddressFamily::INET, SocketType::STREAM, None).unwrap();
    net::bind(&socket, &address.parse::<SocketAddr>().unwrap()).unwrap();
    net::connect(&socket, &listener.local_addr().unwrap()).unwrap();
    let (mut near, mut far) = (TcpStream::from(socket), listener.accept().unwrap().0);
    cluster.kill("host-1").unwrap();
    cluster.restart("host-1").unwrap();
    let since = tailbound_transport::clock::wall().seconds() + 4.0;
    eventually("some whole windows", async || {
        near.write_all(b"a question").unwrap();
        far.read_exact(&mut [0; 10]).unwrap();
        far.write_all(b"the answer").unwrap();
        near.read_exact(&mut [0; 10]).unwrap();
        let query = tailbound_client::api::LatencyQuery { from: Some(since), ..Default::default() };
        let windows = cluster.client().latency("web", query).await.ok()?;
        windows.iter().any(|window| window.coverage == 1.0).then_some(())
    })
    .await;
    assert_eq!(counted(&cluster, "web", 0).await, (0, 0));
}

/// Passes each request from `PORT` to its own second port, over one connection.
const PROXY: &str = "
import os, socket
front, back = [socket.create_server(('127.0.0.1', int(os.environ[it]))) for it in ['PORT', 'PORT_APP']]
near = None
while True:
    with front.accept()[0] as client:
        if not (request := client.recv(99)): continue
        if not near: near, far = socket.create_connection(back.getsockname()), back.accept()[0]
        near.send(request.replace(b'1.0', b'1.1')); far.recv(99)
        far.send(b'HTTP/1.1 204 OK' + bytes([13, 10] * 2)); client.send(near.recv(99))";

#[tokio::test(flavor = "multi_thread")]
async fn a_request_that_a_task_passes_to_its_own_port_counts_once() {
    let cluster = common::start(common::small_config(1)).await;
    let address = serve(&cluster, PROXY, "ready = { tcp = true }\nports = { app = 0 }").await;
    assert!((0..20).all(|_| ask(&address, GET)));
    counted(&cluster, "web", 20).await;
    sleep(Duration::from_secs(2)).await;
    assert_eq!(counted(&cluster, "web", 20).await, (20, 0));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_request_that_a_task_passes_on_over_a_brief_connection_counts_once() {
    let cluster = common::start(common::small_config(1)).await;
    let proxy = format!("{PROXY}; near = near.close(); far.close()");
    let address = serve(&cluster, &proxy, "ready = { tcp = true }\nports = { app = 0 }").await;
    assert!((0..20).all(|_| ask(&address, GET)));
    counted(&cluster, "web", 20).await;
    sleep(Duration::from_secs(2)).await;
    assert_eq!(counted(&cluster, "web", 20).await, (20, 0));
}

#[tokio::test(flavor = "multi_thread")]
async fn requests_that_a_task_passes_on_from_an_undeclared_port_count() {
    let cluster = common::start(common::small_config(1)).await;
    let port = common::hold_a_port();
    let free = port.local_addr().unwrap();
    let fields = format!(
        "ready = {{ tcp = true }}\nports = {{ app = 0 }}\nenv = {{ FRONT = '{}' }}",
        free.port()
    );
    let idle =
        "idle = socket.create_server(('127.0.0.1', int(os.environ['PORT_APP'])))\nnear = None";
    let proxy = PROXY.replace("'PORT', 'PORT_APP'", "'FRONT', 'PORT'").replace("near = None", idle);
    // The agent's checks wait to be accepted too.
    let proxy = proxy.replace("back.accept()[0]", "None\n        while not far:\n            link, peer = back.accept()\n            far = peer == near.getsockname() and link");
    serve(&cluster, &proxy, &fields).await;
    sleep(Duration::from_secs(3)).await;
    assert!((0..20).all(|_| ask(&free.to_string(), GET)));
    assert_eq!(counted(&cluster, "web", 20).await, (20, 0));
}

/// Has the host's next agent load a library with this C `source`, in which `FOLDER` is the returned one.
fn preload(cluster: &mut Cluster, source: &str) -> tempfile::TempDir {
    let scratch = tempfile::tempdir().unwrap();
    let (folder, program) = (scratch.path().display(), &mut cluster.argv_mut("host-1")[0]);
    let wrapper = format!("#!/bin/sh\nLD_PRELOAD={folder}/slow.so exec {program} \"$@\"");
    let build = r#"echo "$0" | cc -shared -fPIC -xc - -o slow.so && echo "$1" > agent && chmod 777 . agent"#;
    let mut shell = std::process::Command::new("sh");
    assert!(
        shell
            .args(["-c", build, &source.replace("FOLDER", &folder.to_string()), &wrapper])
            .current_dir(&scratch)
            .status()
            .unwrap()
            .success()
    );
    *program = format!("{folder}/agent");
    scratch
}

/// Holds up the opening of a packet socket, whose family is 17. A longer wait would cast doubt by itself.
const SLOW_TAP: &str = "#include <unistd.h>
#include <sys/syscall.h>
int bind(int fd, const short *to, unsigned size) {
    if (*to == 17) sleep(4);
    return syscall(SYS_bind, fd, to, size);
}";

#[tokio::test(flavor = "multi_thread")]
async fn a_task_that_is_adopted_just_after_its_start_is_not_covered_before_the_tap_opens() {
    let mut cluster = common::start(common::small_config(1)).await;
    let scratch = preload(&mut cluster, SLOW_TAP);
    let folder = scratch.path().display();
    // An agent that cannot tell how long the last one was gone doubts everything. That one notes the time every 5 s.
    sleep(Duration::from_secs(6)).await;
    // The servers would tell of its port too late.
    let note = scratch.path().join("port");
    let server = format!("import os; open('{folder}/port', 'w').write(os.environ['PORT']){SERVER}");
    submit(&cluster, &server, "ready = { tcp = true }").await;
    let address = eventually("an answer", async || {
        let port: u16 = std::fs::read_to_string(&note).ok()?.parse().ok()?;
        Some(format!("127.0.0.1:{port}")).filter(|it| ask(it, GET))
    })
    .await;
    cluster.kill("host-1").unwrap();
    cluster.restart("host-1").unwrap();
    let second = || tailbound_transport::clock::wall().0 / 1000;
    let (first, mut answered) = (second() + 1, std::collections::BTreeMap::<u64, u64>::new());
    while second() < first + 4 {
        let began = second();
        *answered.entry(began).or_default() += u64::from(ask(&address, GET) && second() == began);
        sleep(Duration::from_millis(100)).await;
    }
    let windows = eventually("a later second to be covered", async || {
        let windows = cluster.client().latency("web", Default::default()).await.ok()?;
        windows.iter().any(|it| it.start > first + 4 && it.coverage == 1.0).then_some(windows)
    })
    .await;
    for window in windows.iter().filter(|it| answered.get(&it.start) > Some(&4)) {
        assert!(window.coverage < 1.0 || window.count > 0, "{window:?}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replica_starts_only_once_a_slow_tap_is_open() {
    let mut cluster = common::start(common::small_config(1)).await;
    let _library = preload(&mut cluster, SLOW_TAP);
    cluster.restart("host-1").unwrap();
    let address = serve(&cluster, SERVER, "ready = { tcp = true }").await;
    assert!((0..20).all(|_| ask(&address, GET)));
    assert_eq!(counted(&cluster, "web", 20).await, (20, 0));
}

/// Holds the tap's thread for as long as there is a file `hold`, just before it asks what its ring has lost.
const HELD_TAP: &str = r#"#include <unistd.h>
#include <sys/syscall.h>
int getsockopt(int fd, int level, int name, void *value, unsigned *size) {
    enum { SOL_PACKET = 263, PACKET_STATISTICS = 6 };
    while (level == SOL_PACKET && name == PACKET_STATISTICS && !access("FOLDER/hold", F_OK)) usleep(1000);
    return syscall(SYS_getsockopt, fd, level, name, value, size);
}"#;

/// Keeps its connections, and fails the requests for `/bad`.
const KEEPER: &str = "
import os, socket, threading
def serve(link):
    while request := link.recv(99):
        status = b'500 No' if b'/bad' in request else b'200 OK'
        link.send(bytes([13, 10]).join([b'HTTP/1.1 ' + status, b'Content-Length: 0', b'', b'']))
server = socket.create_server(('127.0.0.1', int(os.environ['PORT'])))
while True: threading.Thread(target=serve, args=[server.accept()[0]]).start()";

#[tokio::test(flavor = "multi_thread")]
async fn a_connection_counts_again_after_the_ring_overflows_in_the_middle_of_a_read() {
    let mut cluster = common::start(common::small_config(1)).await;
    let scratch = preload(&mut cluster, HELD_TAP);
    cluster.restart("host-1").unwrap();
    let mut link =
        TcpStream::connect(serve(&cluster, KEEPER, "ready = { tcp = true }").await).unwrap();
    let mut get = |path: &str| {
        link.write_all(format!("GET {path} HTTP/1.1\r\n\r\n").as_bytes()).unwrap();
        assert!(link.read(&mut [0; 99]).unwrap() > 0);
    };
    std::fs::write(scratch.path().join("hold"), "").unwrap();
    for _ in 0..3000 {
        (0..10).for_each(|_| get("/"));
        sleep(Duration::from_millis(1)).await;
    }
    std::fs::remove_file(scratch.path().join("hold")).unwrap();
    let overflowed = async || cluster.log("host-1").contains("ring overflowed").then_some(());
    eventually("the overflow", overflowed).await;
    sleep(Duration::from_secs(3)).await;
    // Fewer than would make the agent pass over a hole in their stream.
    for _ in 0..30 {
        get("/bad");
        sleep(Duration::from_millis(100)).await;
    }
    eventually("the failures", async || (counted(&cluster, "web", 0).await.1 >= 5).then_some(()))
        .await;
}
