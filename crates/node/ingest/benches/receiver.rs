//! What the receiver costs: `cargo bench -p tailbound-ingest`.
//!
//! Each case runs a fresh receiver in a child process, so that its CPU time (the kernel's included)
//! and peak memory are its own. Its sinks fill a real sketch, and every case checks the count.

#[path = "../tests/receiver/exports.rs"]
mod exports;

use std::{
    io::{BufRead, BufReader, Lines, Write},
    net::SocketAddr,
    process::{Child, ChildStdout, Command, Stdio},
    sync::Arc,
    time::{Duration, Instant},
};

use bytes::Bytes;
use http_body_util::{BodyExt, Full};
use hyper_util::{
    client::legacy::{Client, connect::HttpConnector},
    rt::TokioExecutor,
};
use parking_lot::Mutex;
use prost::Message;
use tailbound_ingest::{Config, MAX_EXPORT_BYTES, Receiver, Span, TOKEN_HEADER};
use tailbound_model::SpanFilter;
use tailbound_sketch::Recorder;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const RUN: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Debug, PartialEq)]
enum Wire {
    Http,
    Grpc,
    Gzip,
    Json,
}

/// The child: prints its address, and after a line on its input, its spans, CPU time and peak memory.
fn serve() {
    let listen = ([127, 0, 0, 1], 0).into();
    let receiver =
        Receiver::start(Config { listen, forward: None, counted: None, unforwarded: None })
            .unwrap();
    let tasks: Vec<_> = (0..=100)
        .map(|task| {
            let recorder = Arc::new(Mutex::new(Recorder::new(&[])));
            let sink = move |spans: &[Span], _| {
                let mut recorder = recorder.lock();
                spans.iter().for_each(|span| recorder.record(span.duration, span.has_failed()));
            };
            receiver.register(&task.to_string(), SpanFilter::default(), sink)
        })
        .collect();
    println!("{}", receiver.address());
    std::io::stdin().read_line(&mut String::new()).unwrap();
    let cpu = rustix::time::clock_gettime(rustix::time::ClockId::ProcessCPUTime);
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let peak_kib = status.split("VmHWM:").nth(1).unwrap().split_whitespace().next().unwrap();
    let spans: u64 = tasks.iter().map(|task| task.stats().spans).sum();
    println!("{spans} {} {peak_kib}", cpu.tv_sec as f64 + cpu.tv_nsec as f64 / 1e9);
}

struct Subject {
    child: Child,
    output: Lines<BufReader<ChildStdout>>,
    address: SocketAddr,
}

impl Subject {
    fn start() -> Self {
        let mut command = Command::new(std::env::current_exe().unwrap());
        command.arg("serve").stdin(Stdio::piped()).stdout(Stdio::piped());
        let mut child = command.spawn().unwrap();
        let mut output = BufReader::new(child.stdout.take().unwrap()).lines();
        let address = output.next().unwrap().unwrap().parse().unwrap();
        Self { child, output, address }
    }

    /// Checks that `sent` spans were counted, and gives the CPU seconds and the peak MiB.
    fn finish(mut self, sent: u64) -> (f64, f64) {
        writeln!(self.child.stdin.as_ref().unwrap()).unwrap();
        let line = self.output.next().unwrap().unwrap();
        self.child.wait().unwrap();
        let figures: Vec<f64> = line.split(' ').map(|figure| figure.parse().unwrap()).collect();
        assert_eq!(figures[0], sent as f64);
        (figures[1], figures[2] / 1024.0)
    }
}

/// One task's connection.
struct Exporter {
    client: Client<HttpConnector, Full<Bytes>>,
    address: SocketAddr,
    task: u64,
    wire: Wire,
}

impl Exporter {
    fn new(address: SocketAddr, task: u64, wire: Wire) -> Self {
        let mut connector = HttpConnector::new();
        connector.set_nodelay(true);
        let mut client = Client::builder(TokioExecutor::new());
        Self { client: client.http2_only(wire == Wire::Grpc).build(connector), address, task, wire }
    }

    fn pack(&self, message: Vec<u8>) -> Bytes {
        match self.wire {
            Wire::Grpc => [&[0][..], &(message.len() as u32).to_be_bytes(), &message].concat(),
            Wire::Gzip => exports::gzip(&message),
            Wire::Http | Wire::Json => message,
        }
        .into()
    }

    async fn send(&self, body: Bytes) {
        let grpc_path = "/opentelemetry.proto.collector.trace.v1.TraceService/Export";
        let (path, content_type) = match self.wire {
            Wire::Grpc => (grpc_path, "application/grpc"),
            Wire::Json => ("/v1/traces", "application/json"),
            Wire::Http | Wire::Gzip => ("/v1/traces", "application/x-protobuf"),
        };
        let request = http::Request::post(format!("http://{}{path}", self.address))
            .header("content-type", content_type)
            .header("content-encoding", if self.wire == Wire::Gzip { "gzip" } else { "identity" })
            .header(TOKEN_HEADER, self.task);
        let answer = self.client.request(request.body(Full::new(body)).unwrap()).await.unwrap();
        assert_eq!(answer.status(), 200);
        answer.collect().await.unwrap();
    }

    /// Sends batches of `size` for [`RUN`], one each `period` or back to back. Gives their latencies.
    async fn run(self, size: u64, period: Option<Duration>) -> Vec<Duration> {
        let export = exports::export((0..size).map(exports::span));
        let mut message = match self.wire {
            Wire::Json => serde_json::to_vec(&export).unwrap(),
            _ => export.encode_to_vec(),
        };
        let serial_at = memchr::memmem::find(&message, b"checkout").unwrap();
        let (started, mut latencies) = (Instant::now(), Vec::new());
        let mut due = started + period.unwrap_or_default().mul_f64(rand::random());
        while due < started + RUN {
            if period.is_some() {
                tokio::time::sleep_until(due.into()).await;
            }
            // A batch that repeats another would not be counted.
            message[serial_at..][..8].copy_from_slice(format!("{:08}", latencies.len()).as_bytes());
            let (body, sent) = (self.pack(message.clone()), Instant::now());
            self.send(body).await;
            latencies.push(sent.elapsed());
            due = period.map_or_else(Instant::now, |period| due + period);
        }
        latencies
    }
}

/// The latencies of all the exports of `tasks` exporters, in order.
async fn load(
    to: SocketAddr,
    wire: Wire,
    tasks: u64,
    size: u64,
    period: Option<Duration>,
) -> Vec<Duration> {
    let runs = (0..tasks).map(|task| tokio::spawn(Exporter::new(to, task, wire).run(size, period)));
    let mut latencies = futures::future::try_join_all(runs).await.unwrap().concat();
    latencies.sort();
    latencies
}

async fn measure() {
    use Wire::{Grpc, Gzip, Http, Json};
    for (wire, size) in [(Http, 512), (Grpc, 512), (Gzip, 512), (Json, 512), (Http, 8), (Grpc, 8)] {
        let subject = Subject::start();
        let sent = load(subject.address, wire, 8, size, None).await.len() as u64 * size;
        let rate = sent as f64 / subject.finish(sent).0 / 1e6;
        println!("{wire:?}, batches of {size}: {rate:.2} million spans per CPU-second");
    }
    let period = Some(Duration::from_millis(200));
    for (wire, tasks, size) in
        [(Http, 100, 400), (Grpc, 100, 400), (Json, 100, 400), (Http, 15, 134)]
    {
        let subject = Subject::start();
        let sent = load(subject.address, wire, tasks, size, period).await.len() as u64 * size;
        let (cpu, peak) = subject.finish(sent);
        let (rate, cpu) = (sent / RUN.as_secs(), 100.0 * cpu / RUN.as_secs_f64());
        println!("{wire:?}, {rate} spans/s from {tasks} tasks: {cpu:.1}% of a core, {peak:.0} MiB");
    }

    // The costliest legal export is the largest one, made of empty spans and compressed.
    let subject = Subject::start();
    let empty_spans = exports::export(vec![Default::default(); 1000]).encode_to_vec();
    let flood = exports::gzip(&empty_spans.repeat(MAX_EXPORT_BYTES / empty_spans.len()));
    let flooder = Exporter::new(subject.address, 100, Gzip);
    let flood = futures::future::join_all((0..64).map(|_| async {
        loop {
            flooder.send(flood.clone().into()).await;
        }
    }));
    let latencies = tokio::select! {
        latencies = load(subject.address, Http, 15, 134, period) => latencies,
        _ = flood => unreachable!(),
    };
    let peak = subject.finish(latencies.len() as u64 * 134).1;
    let (median, worst) = (latencies[latencies.len() / 2], latencies[latencies.len() - 1]);
    println!("15 tasks beside a flood: {median:.1?} median, {worst:.1?} worst, {peak:.0} MiB");
}

fn main() {
    match std::env::args().nth(1).as_deref() {
        Some("serve") => serve(),
        Some("--bench") => tokio::runtime::Runtime::new().unwrap().block_on(measure()),
        // `cargo test --all-targets` runs this program too, without `--bench`.
        _ => {}
    }
}
