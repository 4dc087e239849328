//! Kubernetes manifests.

use serde_json::{Value, json};
use tailbound_import::Weight::{Fix, LeftOut};

use crate::{assert_hidden, import, job, noted};

pub const SHOP: &str = r#"
apiVersion: apps/v1
kind: Deployment
metadata: {name: web, namespace: shop}
spec:
  replicas: 3
  selector: {matchLabels: {app: web}}
  template:
    metadata: {labels: {app: web}}
    spec:
      initContainers: [{name: migrate, image: acme/shop:2, args: [migrate]}]
      containers:
        - name: web
          image: acme/shop:2
          command: [serve]
          args: ["--port=$(PORT)", "--db=$(DATABASE_URL)", "$$(MODE)"]
          envFrom: [{configMapRef: {name: settings}, prefix: SHOP_}]
          env:
            - {name: PORT, value: "8080"}
            - {name: WORD, valueFrom: {secretKeyRef: {name: db, key: password}}}
            - {name: DATABASE_URL, value: "postgres://shop:$(WORD)@db.shop.svc.cluster.local/shop"}
          ports: [{name: http, containerPort: 8080}]
          readinessProbe: {httpGet: {path: /up, port: http}, periodSeconds: 2}
          livenessProbe: {tcpSocket: {port: 8080}, initialDelaySeconds: 20}
          resources: {requests: {cpu: 250m, memory: 64Mi}, limits: {cpu: 1, memory: 1G}}
          volumeMounts: [{name: conf, mountPath: /etc/shop/mode, subPath: MODE}]
        - {name: proxy, image: envoy}
      volumes: [{name: conf, configMap: {name: settings}}]
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: postgres, namespace: shop}
spec:
  template:
    metadata: {labels: {app: db}}
    spec:
      containers:
        - name: db
          image: acme/db
          volumeMounts: [{name: data, mountPath: /data}, {name: tls, mountPath: /tls}]
      volumes: [{name: tls, secret: {secretName: tls, items: [{key: key, path: key.pem}]}}]
  volumeClaimTemplates: [{metadata: {name: data}, spec: {accessModes: [ReadWriteOnce]}}]
---
apiVersion: batch/v1
kind: CronJob
metadata: {name: report}
spec:
  schedule: "30 2 * * *"
  timeZone: Europe/Berlin
  jobTemplate:
    spec:
      completions: 4
      parallelism: 2
      template:
        spec:
          restartPolicy: Never
          containers: [{name: report, image: acme/report, env: [{name: SHOP, value: "http://web"}]}]
---
{apiVersion: v1, kind: Service, metadata: {name: web}, spec: {selector: {app: web}, ports: [{port: 80, targetPort: http}]}}
---
{apiVersion: v1, kind: Service, metadata: {name: db, namespace: shop}, spec: {selector: {app: db}, ports: [{port: 5432}]}}
---
{apiVersion: v1, kind: ConfigMap, metadata: {name: settings}, data: {MODE: live}}
---
{apiVersion: v1, kind: Secret, metadata: {name: db}, data: {password: aHVudGVyMg==}}
---
apiVersion: networking.k8s.io/v1
kind: Ingress
metadata: {name: shop}
spec:
  rules:
    - host: shop.example
      http: {paths: [{path: /, pathType: Prefix, backend: {service: {name: web, port: {number: 80}}}}]}
"#;

#[test]
fn workloads_take_in_the_objects_around_them() {
    let shop = import(SHOP);
    let [web, migrate, db, report] =
        ["web", "web-migrate", "postgres", "report"].map(|it| job(&shop, it));
    let url = "postgres://shop:${secret.WORD}@${ADDRESS_POSTGRES}/shop";
    assert_eq!(
        web["command"],
        json!(["serve", "--port=${PORT}", format!("--db={url}"), "$(MODE)"])
    );
    assert_eq!(web["env"], json!({"DATABASE_URL": url, "SHOP_MODE": "live"}));
    assert_eq!((&web["secrets"], &web["ports"]), (&json!({"WORD": "db-password"}), &Value::Null));
    assert_eq!(
        web["ready"],
        json!({"http": "/up", "interval": "2s", "timeout": "1s", "failures": 3})
    );
    assert_eq!(
        (&web["live"]["tcp"], &web["warmup"], &web["stop_timeout"]),
        (&json!(true), &json!("20s"), &json!("30s"))
    );
    assert_eq!(
        (&web["cpu"], &web["memory"], &web["replace"]),
        (&json!(0.25), &json!(954 << 20), &json!("start-first"))
    );
    assert_eq!(web["files"], json!({"etc/shop/mode": {"text": "live"}}));
    assert_eq!(web["expose"], json!({"host": "shop.example", "path": "/"}));
    assert_eq!((&web["after"], &migrate["args"]), (&json!(["web-migrate"]), &json!(["migrate"])));

    assert_eq!(
        db["mounts"],
        json!({"/data": {"volume": "data"}, "/tls/key.pem": {"file": "tls/key.pem"}})
    );
    assert_eq!((&db["ports"], &db["ready"]["tcp"]), (&json!({"main": 5432}), &json!(true)));
    assert_eq!(json!(shop.secrets), json!({"db-password": "hunter2", "tls-key": null}));
    assert_hidden(&shop, "hunter2");

    let timing = ["schedule", "time_zone", "tasks", "max_running", "retries"].map(|it| &report[it]);
    assert_eq!(json!(timing), json!(["30 2 * * *", "Europe/Berlin", 4, 2, 6]));
    assert_eq!(report["env"]["SHOP"], "http://${ADDRESS_WEB}");

    let resources = "spec.template.spec.containers[0].resources";
    let left = [format!("{resources}.limits.cpu"), format!("{resources}.requests.memory")];
    assert_eq!(noted(&shop, "Deployment web", LeftOut), ["metadata.namespace", &left[0], &left[1]]);
    assert_eq!(noted(&shop, "Deployment web", Fix), ["spec.template.spec.containers[1]"]);
}

#[test]
fn a_list_from_a_live_cluster_gives_each_workload_once() {
    let pod = json!({"spec": {"containers": [{"name": "a", "image": "a"}]}});
    let object = |kind: &str, name: &str, owner: Option<&str>| {
        let owners = Vec::from_iter(owner.map(|it| json!({"kind": it})));
        let spec = if kind == "Pod" { pod["spec"].clone() } else { json!({"template": pod}) };
        json!({"kind": kind, "metadata": {"name": name, "ownerReferences": owners}, "spec": spec, "status": {"x": 1}})
    };
    let items = [
        object("Deployment", "a", None),
        object("ReplicaSet", "a-1", Some("Deployment")),
        object("Pod", "a-1-x", Some("ReplicaSet")),
        object("DaemonSet", "a", None),
        object("Role", "a", None),
    ];
    let imported = import(&json!({"apiVersion": "v1", "kind": "List", "items": items}).to_string());
    assert_eq!(Vec::from_iter(imported.jobs.keys()), ["a", "a-2"]);
    assert_eq!(job(&imported, "a-2")["every_host"], true);
    assert_eq!(noted(&imported, "Deployment a", LeftOut), ["status"]);
    assert!(
        ["ReplicaSet a-1", "Pod a-1-x", "Role a"]
            .iter()
            .all(|it| noted(&imported, it, LeftOut) == [""])
    );
}

#[test]
fn what_a_job_file_cannot_hold_is_a_point_to_fix() {
    let imported = import(
        "
kind: Job
metadata: {name: a}
spec:
  template:
    spec:
      containers:
        - image: 'a:$TAG'
          env:
            - {name: A, valueFrom: {configMapKeyRef: {name: gone, key: a}}}
            - {name: B, valueFrom: {fieldRef: {fieldPath: status.podIP}}}
          volumeMounts: [{name: kept, mountPath: /kept}, {name: logs, mountPath: /logs}]
      volumes: [{name: kept, persistentVolumeClaim: {claimName: c}}, {name: logs, hostPath: {path: /var/log}}]",
    );
    let fields = noted(&imported, "Job a", Fix);
    let fields = Vec::from_iter(
        fields.iter().map(|it| it.trim_start_matches("spec.template.spec.containers[0].")),
    );
    let expected = [
        "",
        "env[0].valueFrom.configMapKeyRef",
        "env[1].valueFrom",
        "volumeMounts[0]",
        "volumeMounts[1]",
    ];
    assert_eq!(fields, expected);
    assert!(imported.jobs["a"].contains("a.toml is not valid yet: `image`"));
}

#[test]
fn a_check_keeps_no_secret_in_its_path() {
    let imported = import(
        "{kind: Pod, metadata: {name: a}, spec: {containers: [{image: a,
          readinessProbe: {httpGet: {path: '/h?token=Hunter2', port: 8080}},
          livenessProbe: {httpGet: {path: '/h?deep=1', port: 8080}}}]}}",
    );
    assert!(!format!("{imported:?}").contains("Hunter2"));
    assert_eq!(noted(&imported, "Pod a", Fix), ["ready"]);
    assert!(imported.jobs["a"].contains("\"/h\"") && imported.jobs["a"].contains("/h?deep=1"));
}

#[test]
fn a_short_name_leads_only_to_a_service_of_the_same_namespace() {
    let database = |space| {
        format!(
            "{{kind: Pod, metadata: {{name: db, namespace: {space}, labels: {{app: db}}}}, spec: {{containers: [{{image: db}}]}}}}
---
{{kind: Service, metadata: {{name: db, namespace: {space}}}, spec: {{selector: {{app: db}}, ports: [{{port: 5432}}]}}}}"
        )
    };
    for (space, host, called) in [
        ("prod", "db", Some("db")),
        ("test", "db", Some("db-2")),
        ("staging", "db", None),
        ("null", "db", None),
        ("staging", "db.test.svc", Some("db-2")),
    ] {
        let api = format!(
            "{{kind: Pod, metadata: {{name: api, namespace: {space}}}, spec: {{containers: [{{image: a,
              env: [{{name: DB_HOST, value: {host}}}, {{name: DB_PORT, value: '5432'}}]}}]}}}}"
        );
        let imported = import(&[database("prod"), database("test"), api].join("\n---\n"));
        assert_eq!(job(&imported, "api")["calls"][0].as_str(), called, "{host} in {space}");
        assert_eq!(imported.jobs["api"].contains("only in another namespace"), called.is_none());
        assert!(imported.jobs["db-2"].contains("its job is named db-2"));
    }
}

/// A pod with a public port and an admin port, `rules` of host and Service port, and a caller's variables.
fn routed(env: &str, rules: &[(&str, &str)], calling: &str) -> (Value, Vec<String>) {
    let rule = |(host, port): &(&str, &str)| {
        format!(
            "{{host: {host}, http: {{paths: [{{backend: {{service: {{name: shop, port: {{{port}}}}}}}}}]}}}}"
        )
    };
    let pod = |name, container| {
        format!(
            "{{apiVersion: apps/v1, kind: Deployment, metadata: {{name: {name}}}, spec: {{template: \
             {{metadata: {{labels: {{app: {name}}}}}, spec: {{containers: [{{image: a, {container}}}]}}}}}}}}"
        )
    };
    let imported = import(&[
        pod("shop", format!("env: [{env}], ports: [{{containerPort: 3000}}, {{containerPort: 9901}}]")),
        pod("caller", format!("env: [{calling}]")),
        "{apiVersion: v1, kind: Service, metadata: {name: shop}, spec: {selector: {app: shop}, ports: \
         [{name: admin, port: 9901}, {name: web, port: 80, targetPort: 3000}]}}".into(),
        format!(
            "{{apiVersion: networking.k8s.io/v1, kind: Ingress, metadata: {{name: shop}}, spec: {{rules: [{}]}}}}",
            Vec::from_iter(rules.iter().map(rule)).join(", ")
        ),
    ].join("\n---\n"));
    let to_fix = imported.notes.iter().filter(|it| it.weight == Fix);
    (job(&imported, "shop"), to_fix.map(|it| it.text.clone()).collect())
}

#[test]
fn a_route_reaches_the_port_that_it_names_or_is_left_out() {
    let (public, admin) = (("shop.example", "number: 80"), ("admin.example", "name: admin"));
    let only_public = json!({"host": "shop.example", "path": "/"});
    let (shop, to_fix) = routed("", &[public], "");
    assert_eq!(
        (&shop["expose"], &shop["ports"]["main"], to_fix.len()),
        (&only_public, &json!(3000), 0)
    );

    let callers =
        "{name: A, value: 'shop:9901'}, {name: B_HOST, value: shop}, {name: B_PORT, value: '9901'}";
    // A URL with no port means its scheme's, and that of an unknown scheme could be either.
    for (url, fits) in [("http://shop/a", true), ("amqp://shop/a", false), ("other://shop", false)]
    {
        let to_fix = routed("", &[public], &format!("{{name: A, value: '{url}'}}")).1;
        assert_eq!(to_fix.is_empty(), fits, "{url}: {to_fix:?}");
    }
    for (rules, calling, points) in [(&[public, admin][..], "", 1), (&[public], callers, 2)] {
        let (shop, to_fix) = routed("", rules, calling);
        assert_eq!((&shop["expose"], &shop["ports"]["main"]), (&only_public, &json!(3000)));
        assert_eq!(
            to_fix.iter().filter(|it| it.contains("port 9901")).count(),
            points,
            "{to_fix:?}"
        );
    }

    // The address leads to `PORT` whatever else is said.
    let own = "{name: PORT, value: '9901'}";
    for (env, rule) in [(own, public), ("", ("shop.example", "number: 81"))] {
        let (shop, to_fix) = routed(env, &[rule], "");
        assert_eq!(shop["expose"], Value::Null);
        assert!(to_fix.iter().any(|it| it.contains("left out")), "{to_fix:?}");
    }
}
