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
