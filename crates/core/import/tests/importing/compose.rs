//! Compose files.

use serde_json::json;
use tailbound_import::Weight::{Fix, LeftOut};

use crate::{assert_hidden, import, job, noted, try_import};

pub const SHOP: &str = r#"
x-app: &app
  image: ghcr.io/acme/shop:${TAG:-1.10}
  environment:
    DATABASE_URL: postgres://shop:s3cret-pw@db:5432/shop
    REDIS_HOST: cache
    REDIS_PORT: 6379
services:
  web:
    <<: *app
    command: gunicorn -b 0.0.0.0:8000 "shop:create()"
    ports: ["80:8000", {target: 9100, mode: host}]
    user: shop
    depends_on:
      migrate: {condition: service_completed_successfully}
    healthcheck:
      test: ["CMD-SHELL", "curl -fs http://localhost:8000/up || exit 1"]
      interval: 5s
    deploy:
      replicas: 2
      resources: {limits: {cpus: "0.5", memory: 1g}}
  migrate:
    <<: *app
    entrypoint: [sh, -c]
    command: ["migrate --to $$TARGET"]
    depends_on: [db]
  db:
    image: postgres:17
    environment: [POSTGRES_PASSWORD=s3cret-pw, POSTGRES_USER=postgres]
    volumes: ["data:/var/lib/postgresql/data"]
  cache:
    image: valkey/valkey
    deploy: {mode: global}
volumes:
  data:
"#;

#[test]
fn services_keep_their_order_their_data_and_their_way_to_each_other() {
    let shop = import(SHOP);
    let [web, migrate, db, cache] = ["web", "migrate", "db", "cache"].map(|it| job(&shop, it));
    assert_eq!(web["image"], "ghcr.io/acme/shop:1.10");
    assert_eq!(web["args"], json!(["gunicorn", "-b", "0.0.0.0:8000", "shop:create()"]));
    let env = json!({
        "DATABASE_URL": "postgres://shop:${secret.SECRET_1}@${ADDRESS_DB}/shop",
        "REDIS_HOST": "${ADDRESS_CACHE.host}",
        "REDIS_PORT": "${ADDRESS_CACHE.port}",
    });
    assert_eq!((&web["env"], &web["calls"]), (&env, &json!(["cache", "db"])));
    assert_eq!((&web["after"], &migrate["after"]), (&json!(["migrate"]), &json!(["db"])));
    assert_eq!(
        (&web["replicas"], &web["cpu"], &web["memory"]),
        (&json!(2), &json!(0.5), &json!(1 << 30))
    );
    assert_eq!(web["ports"], json!({"main": 8000, "port-9100": 9100}));
    assert_eq!((&web["ready"]["http"], &web["ready"]["interval"]), (&json!("/up"), &json!("5s")));
    assert_eq!(
        (&migrate["command"], &migrate["tasks"]),
        (&json!(["sh", "-c", "migrate --to $TARGET"]), &json!(1))
    );

    assert_eq!(
        (&db["image"], &db["ports"]),
        (&json!("docker.io/library/postgres:17"), &json!({"main": 5432}))
    );
    assert_eq!(db["mounts"], json!({"/var/lib/postgresql/data": {"volume": "data"}}));
    assert_eq!(db["secrets"]["POSTGRES_PASSWORD"], web["secrets"]["SECRET_1"]);
    assert_eq!(
        (&db["env"], &cache["every_host"]),
        (&json!({"POSTGRES_USER": "postgres"}), &json!(true))
    );
    assert_hidden(&shop, "s3cret-pw");
    assert_eq!(noted(&shop, "service web", LeftOut), ["ports[1].mode", "user"]);
    assert!(shop.notes.iter().all(|it| it.weight != Fix), "{:#?}", shop.notes);
}

#[test]
fn variables_are_filled_in_as_compose_does() {
    let text = r#"
services:
  a:
    image: a
    env_file: [a.env, {path: gone.env, required: false}]
    environment:
      FORMS: "$A ${B} ${EMPTY:-x} ${EMPTY-x} ${NONE:-${B}} ${A:+y}${NONE+z} $$A 5$"
      LOST: ${NONE}
      A:
      SWITCH: no
      MODE: 0755
      OVER: mine
"#;
    let shared = "# a comment\r\nexport A=file\nB = \"two words\" # more\nEMPTY=\n";
    let own = "OVER=theirs\nRAW='$B #'\nLINES=\"1\\n2\"\nBARE=${B}#x # y\nB\n";
    let imported =
        try_import(&[("c.yaml", text), (".env", shared), ("a.env", own), ("$A", "shell")]).unwrap();
    let env = json!({
        "FORMS": "shell two words x  two words y $A 5$", "LOST": "", "A": "shell", "SWITCH": "no", "MODE": "0755",
        "OVER": "mine", "RAW": "$B #", "LINES": "1\n2", "BARE": "two words#x", "B": "two words",
    });
    let spec = tailbound_jobfile::parse(&imported.jobs["a"]).unwrap();
    assert_eq!(json!(spec.template.env), env);
    assert!(imported.jobs["a"].contains("# to fix: nothing sets NONE,"));
}

#[test]
fn later_files_and_extends_are_laid_over_earlier_ones() {
    let base = "services: {a: {image: a, command: [x, y], environment: [K=1, L=1], expose: [2000]}, b: {extends: a, image: b}}";
    let over = "services: {a: {command: [z], environment: {L: 2}, expose: [3000]}, c: {image: c, profiles: [debug]}}";
    let imported = try_import(&[("base.yaml", base), ("over.yaml", over)]).unwrap();
    let [a, b] = ["a", "b"].map(|it| job(&imported, it));
    assert_eq!((&a["args"], &a["env"]), (&json!(["z"]), &json!({"K": "1", "L": "2"})));
    assert_eq!(a["ports"], json!({"main": 2000, "port-3000": 3000}));
    assert_eq!((&b["args"], &b["image"]), (&json!(["x", "y"]), &json!("docker.io/library/b")));
    assert_eq!((imported.jobs.len(), noted(&imported, "service c", LeftOut)), (2, vec![""]));
}

#[test]
fn mounted_files_are_copied_and_their_addresses_are_filled_in() {
    let text = "
services:
  app: {image: app}
  proxy:
    image: nginx
    volumes: [./conf:/etc/nginx/conf.d:ro, ./state:/state, ./gone.ini:/a.ini, /var/run/docker.sock:/d.sock]
    tmpfs: /var/cache/nginx
    secrets: [key, {source: other, target: /etc/other}]
secrets: {key: {file: key.txt}, other: {external: true}}";
    let files =
        [("c.yaml", text), ("conf/a.conf", "proxy_pass http://app:8000;\n"), ("key.txt", "k3y\n")];
    let imported = try_import(&files).unwrap();
    let proxy = job(&imported, "proxy");
    let conf = json!({"text": "proxy_pass http://${ADDRESS_APP};\n", "expand": true});
    assert_eq!(proxy["files"]["etc/nginx/conf.d/a.conf"], conf);
    let mounts = json!({
        "/etc/nginx/conf.d/a.conf": {"file": "etc/nginx/conf.d/a.conf"}, "/state": {"volume": "state"},
        "/var/cache/nginx": {"tmpfs": true}, "/run/secrets/key": {"file": "run/secrets/key"},
        "/etc/other": {"file": "etc/other"},
    });
    assert_eq!(
        (&proxy["mounts"], &job(&imported, "app")["ports"]),
        (&mounts, &json!({"main": 8000}))
    );
    assert_eq!(json!(imported.secrets), json!({"key": "k3y\n", "other": null}));
    assert_eq!(noted(&imported, "service proxy", Fix), ["volumes[2]", "volumes[3]"]);
}

#[test]
fn a_password_is_taken_out_wherever_it_stands() {
    let text = r#"
services:
  a:
    image: a
    command: [run, --requirepass, primus, --api-key=second, -pThird-3, "login --password 'fourth one'"]
    volumes: [./a.ini:/a.ini]
    environment:
      ROOT_PASSWORD: Third-3
      stripe.apiKey: fifth
      CONNECTION: Server=x;Password=sixth;Pooling=true
      BROKER: amqp://guest:sev@enth@elsewhere/
      ALLOW_EMPTY_PASSWORD: "yes"
      PASSWORD_FILE: /run/secrets/p
"#;
    let imported = try_import(&[("c.yaml", text), ("a.ini", "[db]\npassword = eighth\n")]).unwrap();
    for secret in
        ["primus", "second", "Third-3", "fourth one", "fifth", "sixth", "sev@enth", "eighth"]
    {
        assert_hidden(&imported, secret);
    }
    let a = job(&imported, "a");
    assert_eq!(a["args"][4], "-p${secret.ROOT_PASSWORD}");
    assert_eq!(
        (&a["env"]["ALLOW_EMPTY_PASSWORD"], &a["env"]["PASSWORD_FILE"]),
        (&json!("yes"), &json!("/run/secrets/p"))
    );
}

#[test]
fn a_name_is_rewritten_only_where_it_is_an_address_and_is_reported_where_it_cannot_be() {
    let text = r#"
services:
  redis: {image: redis}
  api: {image: api, expose: [80]}
  a:
    image: a
    command: [cli, -h, redis]
    environment:
      SAME: redis redis:7 /srv/redis https://example.com/api x://redis:7000@y
      URL: redis://redis/0
      API: http://api/v1,api:80
      ADMIN: api:9000
      CACHE_HOST: redis
  b: {image: b, depends_on: [redis]}
"#;
    let imported = import(text);
    let env = &job(&imported, "a")["env"];
    assert_eq!(
        env["SAME"],
        "redis redis:7 /srv/redis https://example.com/api x://redis:${secret.SECRET_1}@y"
    );
    assert_eq!(
        (&env["URL"], &env["API"]),
        (&json!("redis://${ADDRESS_REDIS}/0"), &json!("http://${ADDRESS_API}/v1,${ADDRESS_API}"))
    );
    assert_eq!(env["CACHE_PORT"], "${ADDRESS_REDIS.port}");
    assert_eq!(noted(&imported, "service a", Fix), ["ADMIN", "CACHE_HOST", "command"]);
    assert!(imported.jobs["b"].contains("If the program has the name built in"));
    assert!(imported.jobs["api"].contains("no task may listen on port 80"));
}

#[test]
fn a_program_that_reads_port_gets_any_port() {
    let imported = import(
        "services: {a: {image: a, command: -b 0.0.0.0:8000 --to far:8000, environment: [PORT=8000], ports: [8000]}}",
    );
    let a = job(&imported, "a");
    assert_eq!(a["args"], json!(["-b", "0.0.0.0:${PORT}", "--to", "far:8000"]));
    assert!(a["ports"].is_null() && a["env"].is_null() && a["ready"]["tcp"] == true);
}

#[test]
fn a_password_after_a_programs_own_flag_is_hidden() {
    for (image, command, shown) in [
        ("a", "mysql -uroot -pHunter2 -h x", "-p${secret.SECRET_1}"),
        ("a", "sh -c 'mysqldump -pHunter2 x && mkdir -pv y'", "mkdir -pv y"),
        ("a", "curl -fsu admin:Hunter2 http://x", "admin:${secret.SECRET_1}"),
        ("a", "sh -c 'curl --user \"admin:Hunter2\" x'", "admin:${secret.SECRET_1}"),
        ("curlimages/curl", "-u admin:Hunter2 http://x", "admin:${secret.SECRET_1}"),
        ("a", "redis-cli -p 6380 -a Hunter2 ping", "6380"),
        ("a", "mongosh -u me -p 'a Hunter2'", "me"),
        ("a", "run --pw Hunter2 -u 1000:1000 -p8080", "-p8080"),
    ] {
        let text = serde_json::json!({"services": {"a": {"image": image, "command": command}}});
        let imported = import(&text.to_string());
        assert_hidden(&imported, "Hunter2");
        assert!(imported.jobs["a"].contains(shown), "{}", imported.jobs["a"]);
        assert_eq!(imported.secrets.len(), 1, "{command}");
    }
}

#[test]
fn a_file_of_passwords_is_hidden_whatever_it_is_called() {
    for text in [
        "admin:$apr1$Hunter2\n",
        "# mine\r\ndb:5432:*:u:Hunter2\r\n",
        "machine x\nlogin u\npassword Hunter2\n",
        "<user><password>\n  Hunter2\n</password></user>",
    ] {
        let manifest = "services: {a: {image: a, volumes: ['./f:/f']}}";
        assert_hidden(&try_import(&[("a.yaml", manifest), ("f", text)]).unwrap(), "Hunter2");
    }
}

#[test]
fn a_folder_that_may_be_written_to_gets_a_volume_or_a_point_to_fix() {
    let with = |file, mode| {
        let text = format!("services: {{a: {{image: a, volumes: ['./data:/data{mode}']}}}}");
        let imported = try_import(&[("a.yaml", &*text), (file, "")]).unwrap();
        (imported.jobs["a"].contains("volumes = "), noted(&imported, "service a", Fix).len())
    };
    assert_eq!(with("data/.gitkeep", ""), (true, 0));
    assert_eq!(with("data/dump.rdb", ""), (false, 1));
    assert_eq!(with("data/dump.rdb", ":z,ro"), (false, 0));
}

#[test]
fn text_that_a_host_would_fill_in_stays_text() {
    let imported = import(
        r#"
services:
  a:
    image: a
    environment: {LISTEN: ":$${PORT}", ROOT: "$${VOLUME_ROOT}", OTHER: "$${ELSE}"}
    command: [sh, -ec, "PORT=81; serve $${PORT}; envsubst '$${PORT}'", "$${PORT}"]
"#,
    );
    let a = job(&imported, "a");
    let mut texts = json!([a["env"], a["args"]]).to_string();
    assert!(!texts.contains("${PORT}") && !texts.contains("${VOLUME_ROOT}"), "{texts}");
    let expected = json!([
        {"LISTEN": ":${PORT}", "ROOT": "${VOLUME_ROOT}", "OTHER": "${ELSE}"},
        ["sh", "-ec", "PORT=81; serve ${PORT-}; envsubst '${PORT}'", "${PORT}"],
    ]);
    for (name, secret) in a["secrets"].as_object().unwrap() {
        let value = imported.secrets[secret.as_str().unwrap()].as_ref().unwrap();
        texts = texts.replace(&format!("${{secret.{name}}}"), value);
    }
    assert_eq!(texts, expected.to_string());
}

#[test]
fn a_number_reaches_the_program_as_it_was_written() {
    let long = "1234567890".repeat(3);
    for number in [&long, &format!("-{long}"), &long.repeat(2), "3.10", "12e34", "12e3456", "7"] {
        let imported = import(&format!(
            "x-é: &n {number}\nx-b: &b {{M: {number}}}\nservices:\n  a:\n    image: a\n    \
             environment:\n      <<: *b\n      A: *n\n      N: {number} # so\n"
        ));
        assert_eq!(job(&imported, "a")["env"], json!({"A": number, "M": number, "N": number}));
    }
}

#[test]
fn a_host_is_found_as_dns_would_find_it_and_a_pasted_space_is_named() {
    for name in ["Cache", "cache."] {
        let changed = SHOP.replace("HOST: cache", &format!("HOST: {name}"));
        assert_eq!(import(&changed), import(SHOP), "{name}");
    }
    let pasted = import(&SHOP.replace("gunicorn -b", "gunicorn\u{a0}-b"));
    assert!(pasted.jobs["web"].contains("to fix: its command has a no-break space"));
}
