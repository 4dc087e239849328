//! Jobs as people write them, and the errors that they get.

use std::time::Duration;

use serde_json::json;
use tailbound_jobfile::{Error, diff, from_json, limits, parse, schema, to_json};
use tailbound_model::{Class, JobSpec, Memory, Millicores, Probe, Quantile, Shape};

const FULL: &str = r#"
name = "checkout"
command = ["/usr/local/bin/checkout", "--port", "${PORT}", "--admin", "${PORT_ADMIN}"]
image = "registry.example.com/checkout:1.4"
promise = "p99 under 25 ms at 8,000 requests per second"
team = "pay"
replicas = 3
max_replicas = 12
cpu = 2
memory = "1GiB"
require = { zone = "a" }
spread = "rack"
env = { MODE = "live", VERSION = 1.10 }
secrets = { PASSWORD = "db-password" }
ports = { admin = 0 }
ready = { http = "/ready" }
live = { tcp = true, port = "admin", interval = "1.5s" }
volumes = ["wal", "data"]
max_processes = 500
allow_unverified = true
shed = false
measure = " Spans"
depends_on = ["orders-db", "cache"]
calls = ["search/index", "ledger", "default/mail"]
protocol = "HTTP"
idempotent = ["get  *", "shop.Cart/Get"]
expose = [{ host = "shop.example", tls = "cert" }, { host = "api.example", path = "/v1" }]
load_test = { http = "/item/1" }
warmup = "60s"
stop_timeout = "30s"
spans = { kinds = ["consumer", "server"], exclude = ["GET /health*"] }
"#;

fn with(lines: &str) -> Result<JobSpec, Error> {
    parse(format!("name = \"job\"\ncommand = [\"true\"]\n{lines}"))
}

fn assert_same(key: &str, clean: &str, spellings: &[&str]) {
    let expected = with(&format!("{key} = {clean}")).unwrap();
    for spelling in spellings {
        assert_eq!(with(&format!("{key} = \"{spelling}\"")), Ok(expected.clone()), "{spelling}");
    }
}

#[test]
fn every_field_is_read() {
    let spec = parse(FULL).unwrap();
    let template = &spec.template;
    let promise = template.promise.as_ref().unwrap();
    assert_eq!(spec.shape, Shape::Service { replicas: 3, max_replicas: 12 });
    assert_eq!((spec.cpu, template.memory), (Millicores(2_000), Memory::mib(1_024)));
    assert_eq!((template.class, promise.rate), (Class::Guaranteed, 8_000));
    assert_eq!(promise.targets[0].quantile, Quantile::P99);
    assert_eq!(promise.targets[0].latency, Duration::from_millis(25));
    assert_eq!(template.env["VERSION"], "1.10");
    assert_eq!(template.ready.as_ref().unwrap().probe, Probe::Http("/ready".into()));
    assert_eq!(template.live.as_ref().unwrap().interval, Duration::from_millis(1_500));
    assert_eq!((template.warmup.as_secs(), template.stop_timeout.as_secs()), (60, 30));
    assert_eq!((template.volumes.join(" "), template.max_processes), ("data wal".into(), 500));
    assert_eq!(spec.depends_on, ["cache".parse().unwrap(), "orders-db".parse().unwrap()]);
    let addresses = template.calling.calls.iter().map(tailbound_jobfile::address_variable);
    assert!(addresses.eq(["ADDRESS_DEFAULT_MAIL", "ADDRESS_LEDGER", "ADDRESS_SEARCH_INDEX"]));
    assert!(spec.never_sheds);
    assert_eq!(template.calling.idempotent, ["GET /*", "shop.Cart/Get"]);
    assert_eq!(template.calling.protocol, Some(tailbound_model::Protocol::Http));
    assert_eq!(spec.load_test.as_ref().unwrap().http, "/item/1");
    assert_eq!(template.measure, tailbound_model::Measure::Spans);
    assert_eq!(parse(to_json(&spec).to_string()), Ok(spec));
}

#[test]
fn a_batch_job_has_a_priority_and_a_timeout() {
    let spec =
        with("tasks = 1\npriority = -3\ntimeout = \"36h\"\n[ready]\ntcp = true\ntimeout = \"2s\"")
            .unwrap();
    assert_eq!((spec.priority, spec.timeout), (-3, Some(Duration::from_secs(36 * 3600))));
    assert_eq!(parse(to_json(&spec).to_string()), Ok(spec));
}

#[test]
fn what_an_imported_job_needs_reads_back_as_it_was() {
    for fields in [
        "every_host = true\nafter = ['migrate']",
        "tasks = 1\nschedule = '@daily'\ntime_zone = 'america/new york'",
        "volumes = ['data']\nfiles.a.text = ''\n[mounts]\n'/a'.file = 'a'\n'/b/'.volume = 'data'\n'/c'.tmpfs = true",
    ] {
        let spec = parse(format!("name = 'a'\nimage = 'a'\nargs = ['', '-v']\n{fields}")).unwrap();
        assert!(spec.template.args && !spec.template.dotted_variables);
        assert_eq!(parse(to_json(&spec).to_string()), Ok(spec));
    }
    // An older agent would leave these as they are, so it must not get such a job.
    for (text, is_dotted) in
        [("${ADDRESS_DB.port}", true), ("${secret.A}", true), ("${secret.B}", false)]
    {
        let spec = with(&format!("calls = ['db']\nsecrets.A = 'a'\nenv.X = '{text}'")).unwrap();
        assert_eq!(spec.template.dotted_variables, is_dotted, "{text}");
    }
}

#[test]
fn reserved_jobs_and_those_with_volumes_stop_first() {
    let stops_first = |lines| with(lines).unwrap().stops_first();
    assert!(stops_first("class = 'reserved'") && stops_first("volumes = 'data'"));
    assert!(!stops_first("") && !stops_first("class = 'reserved'\nreplace = 'Start first'"));
    assert_eq!(with("class = 'reserved'\nreplace = 'stop-first'"), with("class = 'reserved'"));
}

#[test]
fn fields_that_cannot_work_say_why() {
    for (lines, cause) in [
        ("volumes = ['/var/lib/data']", "${VOLUME_DATA}"),
        ("volumes = ['a-b', 'A_B']", "both set VOLUME_A_B"),
        ("volumes = ['data']\nreplace = 'start-first'", "would share its volumes"),
        ("volumes = ['data']\nenv = { VOLUME_DATA = '/x' }", "set for each task"),
        ("volumes = ['data']\ntasks = 2", "is for services"),
        ("env = { DIR = '${VOLUME_DATA}/db' }", "add volumes = [\"data\"]"),
        ("volumes = ['data']\nclass = 'best-effort'", "makes it reserved"),
        ("replace = 'stop-first'", "add class = "),
        ("priority = 1", "is for batch jobs"),
        ("tasks = 1\npriority = 'high'", "a whole number"),
        ("tasks = 1\ntimeout = 0", "leave it out"),
        ("depends_on = ['job']", "this job itself"),
        ("depends_on = ['db']", "does not order starts"),
        ("tasks = 1\ndepends_on = ['db']", "does not order starts"),
        ("load_test = '/item/1'", "{ http = "),
        ("calls = ['a-b', 'a.b']", "both set ADDRESS_A_B"),
        ("calls = ['db']\nenv = { ADDRESS_DB = 'x' }", "set for each task"),
        ("calls = ['db']\nenv = { URL = '${ADDRESS_CACHE}' }", "add \"cache\" to `calls`"),
        ("idempotent = ['GET /*']", "add protocol = "),
        ("protocol = 'http'\nidempotent = ['GET']", "such as \"GET /*\""),
        ("protocol = 'http'\nidempotent = ['/orders/{id:[0-9]+}']", "cannot check the condition"),
        ("protocol = 'http'\nidempotent = ['/orders/<uuid:id>']", "cannot check the condition"),
        ("protocol = 'http'\nidempotent = ['/orders/:id([0-9]+)']", "cannot check the condition"),
        ("protocol = 'https'", "write \"tcp\""),
        ("time_zone = 'Europe/Berlin'", "is for a `schedule`"),
        ("tasks = 1\nschedule = '@daily'\ntime_zone = 'EST'", "America/New_York"),
        ("every_host = true\nreplicas = 2", "does not go with `every_host`"),
        ("every_host = true\nclass = 'best-effort'", "does not go with `every_host`"),
        ("every_host = true\ntasks = 2", "is for services"),
        ("image = 'a'\nargs = ['b']", "is in place of `command`"),
        ("mounts.'/a'.tmpfs = true", "is for an `image`"),
        ("image = 'a'\nmounts.'/a'.volume = 'data'", "not a name in `volumes`"),
        ("image = 'a'\nmounts.'/a'.file = 'a'", "not a path in `files`"),
        ("image = 'a'\nmounts.'/a/../proc'.tmpfs = true", "an absolute path"),
        ("image = 'a'\nmounts.'//proc/self'.tmpfs = true", "the host provides /proc"),
        ("calls = ['db']\nenv.A = '${ADDRESS_DB.ip}'", "undeclared call"),
        ("max_processes = 0", "from 1 to"),
        ("measure = 'spans'", "add `promise`"),
        ("promise = 'p99 < 1s at 1 rps'\nmeasure = 'handler'", "\"requests\" or \"spans\""),
    ] {
        let error = with(lines).unwrap_err().to_string();
        assert!(error.contains(cause), "{lines}: {error}");
    }
}

#[test]
fn a_rate_is_refused_for_its_real_fault() {
    assert_eq!(["12k", "12k rps"].map(tailbound_jobfile::parse_rate), [Ok(12_000), Ok(12_000)]);
    for (text, cause) in [("0", "between 1"), ("0 rps", "between 1"), ("5 apples", "\"rps\"")] {
        let error = tailbound_jobfile::parse_rate(text).unwrap_err();
        assert!(error.contains(cause), "{text}: {error}");
    }
}

#[test]
fn a_bare_job_gets_the_defaults() {
    let spec = with("").unwrap();
    assert_eq!(spec.shape, Shape::Service { replicas: 1, max_replicas: 1 });
    assert_eq!((spec.cpu, spec.template.memory), (Millicores(1_000), Memory::mib(512)));
    assert_eq!(spec.template.class, Class::BestEffort);
}

#[test]
fn line_ends_and_byte_order_marks_change_nothing() {
    let text = FULL.replace("\"live\",", "'''a\nb''',");
    let windows = format!("\u{feff}{}", text.replace('\n', "\r\n"));
    let utf16: Vec<u8> = windows.encode_utf16().flat_map(u16::to_le_bytes).collect();
    let clean = parse(&text).unwrap();
    assert_eq!(parse(windows), Ok(clean.clone()));
    assert_eq!(parse(utf16), Ok(clean));
}

#[test]
fn a_json_file_may_open_with_a_comment() {
    let job = r#"{"name": "web", "command": ["serve"]}"#;
    for comment in ["// exported", "/* exported */"] {
        assert_eq!(parse(format!("{comment}\n{job}")), Ok(parse(job).unwrap()));
    }
}

#[test]
fn amounts_mean_the_same_however_they_are_spelt() {
    assert_same("cpu", "0.5", &["500m", "0.5", ".5 cores", " 500 millicores ", "0.500", "5.0E-1"]);
    assert_same("memory", "1073741824", &["1Gi", "1024MiB", "1 GiB", "1,024 mib", "1gib"]);
    assert_same("memory", "1_500_000_000", &["1.5GB", "1500 MB"]);
    assert_same("warmup", "\"90s\"", &["1m30s", "1.5 min", "90 Seconds", "90,000 ms", "1m 30s"]);
    assert_same("tasks", "1000000", &["1,000,000", "1 000 000", "1e6"]);
    assert_same("class", "\"best-effort\"", &["BestEffort", "best_effort"]);
}

#[test]
fn promises_mean_the_same_in_long_and_short_forms() {
    let spellings = [
        "P99 < 25ms at 8k rps",
        "p99<=25ms@8000/s",
        "p99 latency below 0.025 s, at 8\u{a0}000 req/sec.",
        "99% of requests within 25 milliseconds at 8K QPS",
        "99th percentile under 25000us at 480,000 requests a minute",
        "p99 ≤ 25 ms at 8krps",
    ];
    assert_same("promise", "\"p99 under 25 ms at 8,000 requests per second\"", &spellings);
    let spellings = ["p999 < 80ms, p99 < 25ms @ 8k rps", "p99<25ms, and p99.90<80ms at 8.0k/s"];
    assert_same("promise", "\"p99 < 25ms and p99.9 < 80ms at 8k rps\"", &spellings);
}

#[test]
fn each_mistake_gets_its_field_its_line_and_a_fix() {
    let mistakes = [
        ("replica = 3", "replica", "did you mean `replicas`?"),
        ("max-replicas = 3", "max-replicas", "did you mean `max_replicas`?"),
        ("gpu = 1", "gpu", "GPUs are not scheduled"),
        ("tpu = 1", "tpu", "the fields are"),
        ("cup = 1", "cup", "did you mean `cpu`?"),
        ("minReplicas = 2", "minReplicas", "`replicas` is the least"),
        ("min_processes = 2", "min_processes", "the fields are"),
        ("labels = { team = \"a\" }", "labels", "no labels of its own"),
        ("ready = { command = [\"pg_isready\"] }", "ready.command", "cannot run a command"),
        ("count = 3", "count", "did you mean `replicas`?"),
        ("ready = { htpp = \"/\" }", "ready.htpp", "did you mean `http`?"),
        ("replicas = 0", "replicas", "from 1 to 10000"),
        ("replicas = -1", "replicas", "from 1 to 10000"),
        ("replicas = 2.5", "replicas", "whole number"),
        ("tasks = 1000001", "tasks", "from 1 to 1000000"),
        ("tasks = 1.000", "tasks", "ambiguous"),
        ("cpu = \"1,000\"", "cpu", "write 1 or 1000"),
        ("cpu = \"1.500m\"", "cpu", "write 1.5 or 1500"),
        ("memory = \"1,500 GB\"", "memory", "write 1.5 or 1500"),
        ("memory = \"16.000 MiB\"", "memory", "write 16 or 16000"),
        ("memory = \"4.096 MiB\"", "memory", "write 4.10 or 4096"),
        ("memory = \"16.384 MB\"", "memory", "write 16.38 or 16384"),
        ("schedule = '*/90 * * * *'\ntasks = 1", "schedule", "a step of 90 minutes"),
        ("schedule = '0 3,0-23/36 * * *'\ntasks = 1", "schedule", "a step of 36 hours"),
        ("schedule = '0 0 * * */14'\ntasks = 1", "schedule", "begin again each week"),
        ("promise = \"p99 < 1,500 s at 800 rps\"", "promise", "write 1.5 or 1500"),
        ("promise = \"p99 < 1.500 ms at 800 rps\"", "promise", "write 1.5 or 1500"),
        ("cpu = \"1,5\"", "cpu", "write 1.5"),
        ("cpu = \"0,500\"", "cpu", "write 0.500"),
        ("cpu = nan", "cpu", "such as 2"),
        ("cpu = 2000", "cpu", "500m"),
        ("memory = 512", "memory", "\"512MiB\""),
        ("memory = \"512m\"", "memory", "\"512MiB\""),
        ("memory = 1GiB", "memory", "quotes"),
        ("memory: 1GiB", "memory", "not YAML"),
        ("memory = “1GiB”", "memory", "curly"),
        ("cpu\u{a0}= 1", "cpu", "non-breaking"),
        ("warmup = 60", "warmup", "unit of time"),
        ("promise = \"p99 under 25 at 10 rps\"", "promise", "unit of time"),
        ("promise = \"p99 under 25 ms\"", "promise", "request rate"),
        ("promise = \"p99 < 25ms at 8.000 rps\"", "promise", "ambiguous"),
        ("promise = \"p100 < 25ms at 8 rps\"", "promise", "between p1 and"),
        ("promise = \"p0.99 < 25ms at 8 rps\"", "promise", "write p99"),
        ("promise = \"p99 < 25ms and p99.9 < 5ms at 8 rps\"", "promise", "stricter"),
        ("class = \"guaranteed\"", "class", "needs a `promise`"),
        ("class = \"reserved\"\npromise = \"p99<1s at 1/s\"", "class", "remove `class`"),
        ("tasks = 2\npromise = \"p99<1s at 1/s\"", "tasks", "remove `promise`"),
        ("replicas = 2\ntasks = 2", "replicas", "remove one"),
        ("max_replicas = 2\nreplicas = 3", "max_replicas", "raise or remove"),
        ("retries = 2", "retries", "tasks = 1"),
        ("schedule = \"0 0 30 2 *\"\ntasks = 1", "schedule", "never comes"),
        ("env = { PORT = 80 }", "env.PORT", "remove it"),
        ("env = { A = \"${PORT_ADMIN}\" }", "env.A", "add ports"),
        ("secrets = { A = \"a\" }\nenv = { A = 1 }", "secrets.A", "keep only one"),
        ("ports = { a = 80, b = 80 }", "ports.b", "write 0"),
        ("ready = { http = \"/a\\r\\nX: y\" }", "ready.http", "no spaces"),
        ("image = \"--privileged\"", "image", "expected an image"),
        ("name = \"again\"", "name", "keep only one"),
        ("```", "", "Markdown fence"),
        ("schedule = \"30 2 * * * *\"\ntasks = 1", "schedule", "has 6 fields"),
        ("env.A = \"grep \\d+\"", "env.A", "write it twice"),
        ("cpu = 0,5", "cpu", "no comma"),
        ("cpu = .5", "cpu", "0.5"),
        ("tasks = \"1,00,000\"", "tasks", "write 100000"),
        ("[job]", "job", "remove this line"),
    ];
    for (lines, field, fix) in mistakes {
        let error = with(lines).expect_err(lines);
        assert_eq!(
            (error.field.as_str(), error.location.as_ref().unwrap().line),
            (field, 3),
            "{error}"
        );
        assert!(error.message.contains(fix), "{error}");
    }
}

#[test]
fn a_field_added_below_a_section_is_not_taken_for_one_of_its_entries() {
    let promise = "promise = 'p99 < 5ms at 5 rps'";
    for (lines, field) in [
        (format!("[env]\nMODE = 'live'\n{promise}"), "env.promise"),
        ("[env]\nMODE = 'live'\npromise = 'p99 under 25 ms'".into(), "env.promise"),
        ("[env]\nMODE = 'live'\nmemory = '4G'".into(), "env.memory"),
        ("[ports]\nadmin = 0\nreplicas = 3".into(), "ports.replicas"),
        ("[ports]\nadmin = 0\nmemory = 4096".into(), "ports.memory"),
        ("[ports]\nadmin = 0\ntimeout = 3600".into(), "ports.timeout"),
        ("[ports]\nadmin = 0\nretries = 3".into(), "ports.retries"),
        ("memory = '1GiB'\n[require]\nmemory = '2GiB'".into(), "require.memory"),
        ("[secrets]\nKEY = 'key'\ntasks = 50".into(), "secrets.tasks"),
    ] {
        let error = with(&lines).expect_err(&lines);
        assert_eq!((error.field.as_str(), error.location.unwrap().line), (field, 5));
        assert!(error.message.contains("move it above"), "{}", error.message);
    }
    for meant in [
        "[require]\ncpu = 'amd'\nclass = 'gpu'",
        "[ports]\nready = 0",
        "[env]\nname = 'world'",
        "[env]\n\"replicas\" = 3",
        "env = { replicas = 3 }",
        "env.replicas = 3",
    ] {
        assert_eq!(with(meant).unwrap().shape, with("").unwrap().shape, "{meant}");
    }
}

#[test]
fn a_file_that_is_no_job_at_all_is_told_why() {
    let unmarked: Vec<u8> = FULL.encode_utf16().flat_map(u16::to_le_bytes).collect();
    for (file, cause) in [
        (&b""[..], "is empty"),
        ("\u{feff}\r\n".as_bytes(), "is empty"),
        (&unmarked, "save it as UTF-8"),
        ("{“name”: “web”}".as_bytes(), "curly"),
        ("name = 'café'".as_bytes(), "ASCII letters"),
    ] {
        let error = parse(file).unwrap_err();
        assert!(error.message.contains(cause), "{error}");
    }
}

#[test]
fn a_command_line_in_one_string_is_shown_as_a_list() {
    let error = parse("name = 'a'\ncommand = 'sleep 10'").unwrap_err();
    assert!(error.message.contains(r#"["sleep", "10"]"#), "{error}");
}

#[test]
fn json_may_omit_the_name_of_its_url_but_not_contradict_it() {
    let name = "web".parse().unwrap();
    let read = |body: &str| from_json(body.as_bytes(), Some(&name));
    assert_eq!(read(r#"{"command": ["true"], "promise": null}"#).unwrap().name, name);
    assert_eq!(read(r#"{"command": ["true"], "name": "db"}"#).unwrap_err().field, "name");
    assert_eq!(read(r#"{"command": ["true"], "cpu": 1, "cpu": 2}"#).unwrap_err().field, "cpu");
    assert!(read(&"[".repeat(100_000)).unwrap_err().message.contains("not valid JSON"));
}

#[test]
fn sizes_past_the_limits_are_refused() {
    let long = "x".repeat(limits::MAX_ENV_BYTES);
    assert_eq!(with(&format!("env.A = '{long}'")).unwrap_err().field, "env");
    assert_eq!(parse(format!("name = 'a'\ncommand = ['{long}']")).unwrap_err().field, "command");
    assert!(with(&"#".repeat(limits::MAX_FILE_BYTES)).unwrap_err().message.contains("256 KiB"));
}

#[test]
fn a_diff_lists_only_what_changed() {
    let old = with("memory = '1Gi'\nenv = { A = 1, B = 2 }").unwrap();
    let new = with("memory = '2Gi'\nenv = { A = 1, C = 3 }").unwrap();
    let changes: Vec<_> =
        diff(Some(&old), &new).into_iter().map(|c| json!([c.field, c.old, c.new])).collect();
    let expected =
        json!([["env.B", "2", null], ["env.C", null, "3"], ["memory", "1024MiB", "2048MiB"]]);
    assert_eq!(json!(changes), expected);
}

#[test]
fn the_schema_has_exactly_the_fields_that_are_written() {
    let batch =
        with("tasks = 2\nschedule = '@daily'\npriority = 1\ntimeout = '1h'\nmax_running = 1")
            .unwrap();
    let mut written = to_json(&parse(FULL).unwrap()).as_object().unwrap().clone();
    let fetch = format!("fetch = {{ url = 'http://a.example/a', sha256 = '{}' }}", "0".repeat(64));
    let step = with(&format!("tasks = 1\nafter = ['first']\nfiles.b.text = ''\n{fetch}")).unwrap();
    let zoned = with("tasks = 1\nschedule = '@daily'\ntime_zone = 'Asia/Tokyo'").unwrap();
    let daemon =
        "name = 'a'\nimage = 'a'\nargs = ['a']\nevery_host = true\nmounts.'/a'.tmpfs = true";
    let daemon = parse(daemon).unwrap();
    written.extend(
        [batch, step, zoned, daemon].iter().flat_map(|it| to_json(it).as_object().unwrap().clone()),
    );
    written.extend(
        to_json(
            &with("class = 'reserved'\nreplace = 'start-first'\nreplicas = 2\ncanary.replicas = 1")
                .unwrap(),
        )
        .as_object()
        .unwrap()
        .clone(),
    );
    let mut written: Vec<&String> = written.keys().collect();
    let schema = schema();
    let mut described: Vec<&String> = schema["properties"].as_object().unwrap().keys().collect();
    written.sort();
    described.sort();
    assert_eq!(written, described);
}

#[test]
fn https_and_grpc_checks_are_read_and_written_back() {
    let grpc = |service: &str, tls| Probe::Grpc { service: service.into(), tls };
    for (fields, probe) in [
        ("https = '/ready'", Probe::Https("/ready".into())),
        ("grpc = true", grpc("", false)),
        ("grpc = true, service = 'shop.Cart', tls = true", grpc("shop.Cart", true)),
    ] {
        let spec = with(&format!("ready = {{ {fields} }}")).unwrap();
        assert_eq!(spec.template.ready.as_ref().unwrap().probe, probe);
        assert_eq!(parse(to_json(&spec).to_string()), Ok(spec));
    }
    for (fields, advice) in [
        ("grpc = 'shop.Cart'", "name a service with `service`"),
        ("http = '/', tls = true", "https = "),
        ("grpc = true, https = '/'", "exactly one"),
    ] {
        let error = with(&format!("ready = {{ {fields} }}")).unwrap_err().to_string();
        assert!(error.contains(advice), "{error}");
    }
}

#[test]
fn a_route_has_one_spelling_and_its_mistakes_are_named() {
    let route =
        |fields: &str| with(&format!("expose = {{ {fields} }}")).map(|it| it.expose[0].to_string());
    for (fields, clean) in [
        ("host = ' Shop.Example. '", "shop.example/"),
        ("host = 'bücher.example', path = 'api/'", "xn--bcher-kva.example/api"),
        ("host = '127.0.0.1', path = '/caf%C3%A9//v1/*'", "127.0.0.1/café/v1"),
    ] {
        assert_eq!(route(fields).unwrap(), clean);
    }
    for (fields, cause) in [
        ("path = '/'", "needs a host"),
        ("host = 'https://shop.example'", "scheme"),
        ("host = 'shop.example:8080'", "port"),
        ("host = '*.example'", "wildcards"),
        ("host = 'a', path = '/a/../b'", "plain prefix"),
        ("host = 'a', tls = true", "name of a secret"),
    ] {
        assert!(route(fields).unwrap_err().to_string().contains(cause), "{fields}");
    }
    for other in ["tasks = 1", "protocol = 'tcp'"] {
        assert_eq!(
            with(&format!("{other}\nexpose = {{ host = 'a' }}")).unwrap_err().field,
            "expose"
        );
    }
}

#[test]
fn a_canary_section_has_replicas_of_its_own() {
    let text = "replicas = 4\n[canary]\nreplicas = 2\n";
    let spec = with(text).unwrap();
    assert_eq!((spec.shape.count(), spec.canary.unwrap().replicas), (4, 2));
    assert_eq!(with(&format!("{text}cpu = 2")).unwrap_err().field, "canary.cpu");
}

#[test]
fn an_order_or_a_team_below_a_section_is_an_entry_only_in_quotes() {
    for (section, key) in [
        ("env", "after"),
        ("env", "team"),
        ("env", "files"),
        ("env", "fetch"),
        ("secrets", "after"),
        ("secrets", "team"),
        ("require", "after"),
    ] {
        let read = |lines: String| {
            tailbound_jobfile::parse(format!(
                "name = 'load'\ncommand = ['true']\ntasks = 1\n{lines}"
            ))
        };
        let error = read(format!("[{section}]\n{key} = 'pay'")).unwrap_err().to_string();
        assert!(error.contains(&format!("write \"{key}\" in quotes")), "{error}");
        let job = read(format!("[{section}]\n\"{key}\" = 'pay'")).unwrap();
        assert_eq!(tailbound_jobfile::to_json(&job)[section][key], "pay");
        assert_eq!(read(format!("{section}.{key} = 'pay'")).unwrap(), job);
        assert_eq!(read(format!("{section} = {{ {key} = 'pay' }}")).unwrap(), job);
    }
}

#[test]
fn a_team_below_require_is_a_label() {
    let job = tailbound_jobfile::parse("name = 'a'\ncommand = ['true']\n[require]\nteam = 'pay'");
    assert_eq!(tailbound_jobfile::to_json(&job.unwrap())["require"]["team"], "pay");
}

#[test]
fn a_star_may_be_part_of_a_blank_in_spans_and_is_no_glob() {
    let read =
        |it| with(&format!("promise = 'p99 < 1s at 1 rps'\nspans = {{ include = ['{it}'] }}"));
    for route in ["/a/{*name}", "GET /a/*name", "/a/{name:.*}/b", "/a/:name(.*)", "/a/{b}/*"] {
        read(route).expect(route);
    }
    for glob in ["/*-preview", "/*.png", "/a/*/b", "*name", "/a*b", "/{a}*b", "job (*)"] {
        read(glob).expect_err(glob);
    }
}
