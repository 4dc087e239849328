//! A container's program, ports, probes and resources.

use super::{Objects, settings};
use crate::{
    Weight::{Changed, LeftOut},
    job::{Application, Check, Job},
    tree::Node,
    units::quantity,
};

/// Kubernetes' defaults for a probe's `periodSeconds` and `failureThreshold`.
const PERIOD_SECONDS: f64 = 10.0;
const FAILURES: f64 = 3.0;

pub(super) fn read(
    objects: &Objects,
    (owner, pod, container): (&Node, &Node, &Node),
    job: &mut Job,
    application: &mut Application,
) {
    container.key("name").pass();
    job.set_image(&container.key("image").text().unwrap_or_default());
    container.key("imagePullPolicy").is(&["IfNotPresent"]);
    let mut reader = settings::Reader { objects, owner, job, application };
    reader.variables(container);
    reader.mounts(pod, container);

    let [command, args] = ["command", "args"].map(|key| container.key(key).items());
    job.replaces_entry_point = !command.is_empty();
    job.words = command
        .iter()
        .chain(&args)
        .filter_map(Node::text)
        .map(|it| settings::expand(job, &it))
        .collect();

    for port in container.key("ports").items() {
        if port.key("protocol").is(&["TCP"]) || !port.key("protocol").is_present() {
            let number = port.key("containerPort").number();
            number.into_iter().for_each(|it| job.listen(it));
            port.key("hostPort").parse(|it| it.parse().ok().filter(|it| Some(*it) == number));
            port.key("name").pass();
        }
    }
    probes(container, job);
    let [limits, requests] = ["limits", "requests"].map(|key| container.key("resources").key(key));
    job.set_cpu([requests.key("cpu"), limits.key("cpu")].iter().find_map(|it| it.parse(quantity)));
    job.set_memory(limits.key("memory").parse(quantity), &requests.key("memory"), quantity);
}

/// The port that `node` gives by its number, or by its name in `container`.
pub(super) fn port(container: &Node, node: &Node) -> Option<u16> {
    node.parse(|text| {
        let named = container
            .key("ports")
            .items()
            .into_iter()
            .find(|it| it.key("name").peek().as_deref() == Some(text));
        named.map_or(Some(text.into()), |it| it.key("containerPort").peek())?.parse().ok()
    })
}

fn probes(container: &Node, job: &mut Job) {
    for (field, key) in [("ready", "readinessProbe"), ("live", "livenessProbe")] {
        let node = container.key(key);
        let check = match check(container, &node) {
            Some(check) => check,
            None if !node.is_present() => continue,
            None if field == "live" => {
                node.note(LeftOut, "a check cannot run a command");
                continue;
            }
            None => {
                node.key("exec").note(
                    Changed,
                    "a check cannot run a command, so `ready` only connects to the port",
                );
                Check::new(None, "tcp", true)
            }
        };
        let times = ["periodSeconds", "timeoutSeconds"].map(|key| node.key(key).number());
        job.checks.insert(field, check.with_timing(times, node.key("failureThreshold").number()));
        job.warmup = job.warmup.max(node.key("initialDelaySeconds").number().unwrap_or_default());
        node.key("successThreshold").is(&["1"]);
    }
    let startup = container.key("startupProbe");
    if startup.is_present() {
        let figure = |key, default| startup.key(key).number().unwrap_or(default);
        let patience =
            figure("periodSeconds", PERIOD_SECONDS) * figure("failureThreshold", FAILURES);
        job.warmup = job.warmup.max(figure("initialDelaySeconds", 0.0) + patience);
        startup.note(Changed, "only its patience is kept, as `warmup`");
    }
}

fn check(container: &Node, probe: &Node) -> Option<Check> {
    let [http, tcp, grpc] = ["httpGet", "tcpSocket", "grpc"].map(|key| probe.key(key));
    if let Some(port) = port(container, &http.key("port")) {
        let scheme = if http.key("scheme").is(&["HTTPS"]) { "https" } else { "http" };
        http.key("scheme").is(&["HTTP"]);
        let path = http.key("path").text().unwrap_or_default();
        return Some(Check::new(Some(port), scheme, format!("/{}", path.trim_start_matches('/'))));
    }
    if let Some(port) = port(container, &grpc.key("port")) {
        let mut check = Check::new(Some(port), "grpc", true);
        let service = grpc.key("service").text().filter(|it| !it.is_empty());
        check.fields.extend(service.map(|it| ("service".into(), it.into())));
        return Some(check);
    }
    let line =
        Vec::from_iter(probe.at("exec.command").items().iter().filter_map(Node::peek)).join(" ");
    let by_command = Check::of_command(&line).inspect(|_| probe.key("exec").pass());
    by_command.or_else(|| Some(Check::new(Some(port(container, &tcp.key("port"))?), "tcp", true)))
}
