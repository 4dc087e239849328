//! What it counts and says of real servers.

use std::{
    io::{Read, Write},
    net::{TcpListener, TcpStream},
    os::unix::{fs::chown, process::CommandExt},
    thread,
};

use rustix::thread::{LinkNameSpaceType, move_into_link_name_space};
use serde_json::json;

use super::*;
use crate::{
    common::{cli, hold_a_port},
    ports::ask,
    python::PYTHON,
};

const SERVERS: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/peers/matrix/servers");
const NOBODY: u32 = 65_534;

fn get(port: u16, path: &str, times: usize) {
    let (address, request) = (format!("127.0.0.1:{port}"), format!("GET {path} HTTP/1.0\r\n\r\n"));
    assert!((0..times).all(|_| ask(&address, &request)));
}

fn figures(report: &Value) -> Value {
    let total = &report["total"];
    json!([total["verdict"], total["requests"], total["failed"], total["unknown"]])
}

fn free_port() -> (tokio::net::TcpSocket, u16) {
    let held = hold_a_port();
    let port = held.local_addr().unwrap().port();
    (held, port)
}

#[tokio::test]
async fn nginx_in_a_network_of_its_own_is_found_by_its_port_and_counted_exactly() {
    let (dir, (_unused_here, port)) = (tempfile::tempdir().unwrap(), free_port());
    let script = format!("ip link set lo up && exec sh {SERVERS}/nginx.sh");
    let mut command = Command::new("unshare");
    command.args(["--net", "sh", "-c", &script]).env("PORT", port.to_string());
    let nginx = Running::start(command.current_dir(&dir));
    port_of(nginx.0.id()).await;
    let network = File::open(format!("/proc/{}/ns/net", nginx.0.id())).unwrap();
    let flags = ["--port", &port.to_string(), "--exclude", "/healthz"];
    let watch = Watching::start(LOOSE, dir.path(), &flags).await;
    let client = move || {
        use std::os::fd::AsFd;
        move_into_link_name_space(network.as_fd(), Some(LinkNameSpaceType::Network)).unwrap();
        for (path, times) in [("/users/17", 198), ("/fail", 2), ("/healthz", 30)] {
            get(port, path, times);
        }
    };
    thread::spawn(client).join().unwrap();
    watch.until("the live count", |report| report["total"]["requests"] == 200).await;

    drop(nginx);
    let last = watch.ends(0).await;
    assert_eq!(figures(&last), json!(["kept", 200, 2, 0]));
    assert_eq!(
        (&last["service"]["name"], &last["events"]),
        (&json!("nginx"), &json!(["the service's container has ended"]))
    );
    let routes =
        last["routes"].as_array().unwrap().iter().map(|it| json!([it["route"], it["requests"]]));
    assert_eq!(Value::from_iter(routes), json!([["GET /fail", 2], ["GET /users/:id", 198]]));
}

#[tokio::test]
async fn gunicorns_slow_route_misses_the_promise_and_shows_in_the_metrics() {
    let (dir, (_held, metrics)) = (tempfile::tempdir().unwrap(), free_port());
    let mut command = Command::new(PYTHON);
    command.args([
        "-B",
        "-m",
        "gunicorn",
        "--bind",
        "127.0.0.1:0",
        "--pythonpath",
        SERVERS,
        "wsgi:app",
    ]);
    let gunicorn = Running::start(command.current_dir(&dir).env("HOME", dir.path()));
    let (port, metrics) = (port_of(gunicorn.0.id()).await, format!("127.0.0.1:{metrics}"));
    let flags = ["--pid", &gunicorn.0.id().to_string(), "--metrics-listen", &metrics];
    let watch = Watching::start("p99 under 10 ms at 1000 rps", dir.path(), &flags).await;
    get(port, "/work", 25);
    eventually("the metrics", async || {
        let (mut scraper, mut page) = (TcpStream::connect(&metrics).unwrap(), String::new());
        scraper.write_all(b"GET /metrics HTTP/1.0\r\n\r\n").unwrap();
        scraper.read_to_string(&mut page).unwrap();
        let series = ["missed_requests_total 25", "route_missed_ratio{route=\"GET /work\"} 1"];
        series.iter().all(|it| page.contains(&format!("\ntailbound_watch_{it}"))).then_some(())
    })
    .await;
    let last = watch.stop(4).await;
    assert_eq!(figures(&last), json!(["missed", 25, 0, 0]));
    assert!(last["total"]["tails"][0]["latency_ms"].as_f64().unwrap() > 19.5, "{last}");
}

#[tokio::test]
async fn postgres_is_counted_on_a_connection_that_was_open_before() {
    let (dir, (held, port)) = (tempfile::tempdir().unwrap(), free_port());
    chown(&dir, Some(NOBODY), None).unwrap();
    let mut command = Command::new("sh");
    command
        .args(["-c", include_str!("../matrix/servers/postgres.sh")])
        .env("PORT", port.to_string());
    let mut postgres =
        Running::start(command.uid(NOBODY).gid(NOBODY).current_dir(&dir).stdout(Stdio::null()));
    let psql = || {
        let mut psql = Command::new("psql");
        psql.arg(format!("host=127.0.0.1 port={port} user=postgres sslmode=disable")).arg("-XAt");
        psql
    };
    let answers =
        async || psql().args(["-c", "select 1"]).output().unwrap().status.success().then_some(());
    eventually("PostgreSQL to answer", answers).await;
    drop(held);
    let mut client = cli::Going::piped(psql());
    client.types("select 'early';\n");
    client.until("early").await;

    let watch = Watching::start(LOOSE, dir.path(), &["--pid", &postgres.0.id().to_string()]).await;
    client.types(&("select 1;\n".repeat(119) + "select 'last';\n"));
    client.until("last").await;
    assert_eq!(figures(&watch.stop(0).await), json!(["kept", 120, 0, 0]));
    postgres.signal(Signal::INT);
    postgres.exit_code().await;
}

#[tokio::test]
async fn what_cannot_be_read_or_never_answers_is_not_called_kept() {
    let (dir, listener) = (tempfile::tempdir().unwrap(), TcpListener::bind("127.0.0.1:0").unwrap());
    let address = listener.local_addr().unwrap();
    let flags = ["--port", &address.port().to_string()];
    let idle = Watching::start(LOOSE, dir.path(), &flags).await;
    assert_eq!(figures(&idle.stop(3).await), json!(["unknown", 0, 0, 0]));

    let watch = Watching::start(LOOSE, dir.path(), &flags).await;
    for _ in 0..20 {
        let (mut client, mut server) =
            (TcpStream::connect(address).unwrap(), listener.accept().unwrap().0);
        client.write_all(&[0xfe; 40]).and_then(|()| server.read_exact(&mut [0; 40])).unwrap();
        server.write_all(&[0xfd; 40]).and_then(|()| client.read_exact(&mut [0; 40])).unwrap();
    }
    watch.until("a note", |it| it["notes"].to_string().contains("of an unknown protocol")).await;
    assert_eq!(figures(&watch.stop(3).await), json!(["unknown", 20, 0, 20]));

    let watch = Watching::start("p99 under 10 ms at 10 rps", dir.path(), &flags).await;
    let mut client = TcpStream::connect(address).unwrap();
    client.write_all(b"GET / HTTP/1.1\r\nHost: x\r\n\r\n").unwrap();
    watch.until("the request to be overdue", |it| it["total"]["waiting"] == 1).await;
    assert_eq!(figures(&watch.stop(4).await), json!(["missed", 1, 0, 0]));
}

/// Asks for `path` at `called`, and has the `listener` answer with `status`.
fn exchange(listener: &TcpListener, called: (&str, u16), path: &str, status: u16) {
    let request = format!("GET {path} HTTP/1.1\r\n\r\n");
    let reply = format!("HTTP/1.1 {status} So\r\nContent-Length: 0\r\n\r\n");
    let (mut client, mut server) =
        (TcpStream::connect(called).unwrap(), listener.accept().unwrap().0);
    client.write_all(request.as_bytes()).unwrap();
    server.read_exact(&mut request.into_bytes()).unwrap();
    server.write_all(reply.as_bytes()).unwrap();
    client.read_exact(&mut reply.into_bytes()).unwrap();
}

#[tokio::test]
async fn a_hung_service_whose_clients_give_up_early_is_not_called_kept() {
    let (dir, listener) = (tempfile::tempdir().unwrap(), TcpListener::bind("127.0.0.1:0").unwrap());
    let called = ("127.0.0.1", listener.local_addr().unwrap().port());
    let watch = Watching::start(LOOSE, dir.path(), &["--port", &called.1.to_string()]).await;
    (0..20).for_each(|_| exchange(&listener, called, "/", 200));
    for _ in 0..6 {
        TcpStream::connect(called).unwrap().write_all(b"GET / HTTP/1.1\r\n\r\n").unwrap();
    }
    // The service drops half of them, and never looks at the rest.
    for _ in 0..3 {
        listener.accept().unwrap().0.read_to_end(&mut Vec::new()).unwrap();
    }
    let last = watch.stop(3).await;
    assert_eq!(figures(&last), json!(["unknown", 20, 0, 6]));
    assert!(last["notes"].to_string().contains("under their timeouts"), "{last}");
}

#[tokio::test]
async fn a_process_is_not_charged_for_its_port_at_another_address() {
    let (dir, (_held, port)) = (tempfile::tempdir().unwrap(), free_port());
    let [own, other] = ["127.0.0.2", "127.0.0.3"].map(|it| TcpListener::bind((it, port)).unwrap());
    let held = std::os::fd::OwnedFd::from(own.try_clone().unwrap());
    let holder = Running::start(Command::new("sleep").arg("600").stdout(held));
    let pid = holder.0.id().to_string();
    let flags = ["--pid", &pid, "--exclude", "healthz", "--exclude", "/helth"];
    let watch = Watching::start(LOOSE, dir.path(), &flags).await;
    for _ in 0..10 {
        exchange(&own, ("127.0.0.2", port), "/", 200);
        exchange(&own, ("127.0.0.2", port), "/healthz", 500);
        exchange(&other, ("127.0.0.3", port), "/", 500);
    }
    watch
        .until("the closed connections to be known", |it| {
            it["total"]["seconds"].as_f64() > Some(3.0)
        })
        .await;
    let last = watch.stop(0).await;
    assert_eq!(figures(&last), json!(["kept", 10, 0, 0]));
    assert_eq!(last["notes"], json!([r#"--exclude "/helth" matched no request"#]));
}

#[tokio::test]
async fn a_hang_up_gives_the_summary_and_a_wait_ends_with_the_time() {
    let (dir, (socket, port)) = (tempfile::tempdir().unwrap(), free_port());
    let flags = format!("--port {port} --wait --for 1s");
    cli::run(watch_command(LOOSE, dir.path()), &flags, "").exits(3).says("never listened");

    let _listener = socket.listen(1).unwrap();
    // The tests may have been started under `nohup`.
    let mut command = Command::new("env");
    command.args(["--default-signal=HUP", PROGRAM, "watch", "--promise", LOOSE]);
    let watch = Watching::of(command, &["--port", &port.to_string()]).await;
    watch.process.signal(Signal::HUP);
    assert_eq!(watch.ends(3).await["final"], true);
}

#[tokio::test]
async fn clients_that_a_full_accept_queue_ignores_have_missed() {
    let (dir, (socket, port)) = (tempfile::tempdir().unwrap(), free_port());
    let _never_accepts = socket.listen(1).unwrap();
    let _queued = [(); 2].map(|()| TcpStream::connect(("127.0.0.1", port)).unwrap());
    let flags = ["--port", &port.to_string()];
    let watch = Watching::start("p99 under 10 ms at 10 rps", dir.path(), &flags).await;
    let _ignored =
        [(); 5].map(|()| tokio::spawn(tokio::net::TcpStream::connect(("127.0.0.1", port))));
    watch.until("the clients to be overdue", |it| it["total"]["waiting"] == 5).await;
    assert_eq!(watch.stop(4).await["total"]["missed"], 5);
}

#[tokio::test]
async fn each_obstacle_is_named_with_what_to_do() {
    let (dir, (_held, closed)) = (tempfile::tempdir().unwrap(), free_port());
    let watch = |flags: &str| cli::run(watch_command(LOOSE, dir.path()), flags, "");
    watch(&format!("--port {closed}")).exits(2).says("Start the service first");
    watch("--pid 4194305").exits(2).says("there is no process 4194305");
    watch("--cgroup /no/such.slice").exits(2).says("cannot find the cgroup /no/such.slice");
    let sleeper = Running::start(Command::new("sleep").arg("600"));
    watch(&format!("--pid {}", sleeper.0.id())).exits(2).says("listens on no TCP port");
    let mut powerless = Command::new("setpriv");
    powerless.args(["--bounding-set=-net_raw", PROGRAM, "watch", "--promise", LOOSE]);
    cli::run(powerless, &format!("--port {closed}"), "").exits(1).says("or with CAP_NET_RAW");
}
