//! Turns each Compose service into a job.

use std::collections::BTreeMap;

use super::{Project, mounts, read_variables};
use crate::{
    Weight::{Changed, Fix, LeftOut},
    job::{Application, Check, Host, Job},
    tree::{Node, Object},
    units::{self, docker_bytes, docker_seconds},
};

const TO_COMPLETE: &str = "service_completed_successfully";

pub(super) fn read_all(
    project: &Project,
    services: &[(String, Object)],
    application: &mut Application,
) -> Result<(), String> {
    let is_awaited = |name: &str| {
        let condition = |it: &Object| it.root().key("depends_on").key(name).key("condition").peek();
        services.iter().any(|(_, it)| condition(it).as_deref() == Some(TO_COMPLETE))
    };
    let (mut imported, mut names) = (Vec::new(), BTreeMap::new());
    for (name, service) in services.iter().map(|(name, it)| (name, it.root())) {
        let count =
            [service.at("deploy.replicas"), service.key("scale")].iter().find_map(Node::number);
        if !service.key("profiles").items().is_empty() || count == Some(0) {
            let text = "it has `profiles` or no replicas, so Compose does not start it; to import it, remove that";
            service.note(LeftOut, text);
            continue;
        }
        let mut job = application.new_job(name, &service);
        shape(&service, &mut job, count, is_awaited(name));
        program(&service, &mut job);
        environment(project, &service, &mut job)?;
        ports(&service, &mut job);
        health(&service.key("healthcheck"), &mut job);
        resources(&service, &mut job);
        mounts::read(project, &service, &mut job, application);
        let aliases = service
            .key("networks")
            .entries()
            .into_iter()
            .flat_map(|it| it.1.key("aliases").items());
        let aliases = aliases.chain([service.key("container_name"), service.key("hostname")]);
        let host =
            |name| Host { name, within: None, job: job.name.clone(), ports: BTreeMap::new() };
        application
            .hosts
            .extend([name.clone()].into_iter().chain(aliases.filter_map(|it| it.peek())).map(host));
        names.insert(name.as_str(), job.name.clone());
        imported.push((application.jobs.len(), service));
        application.jobs.push(job);
    }
    for (at, service) in imported {
        order(&service, &names, (&mut application.jobs[at], &mut application.hosts));
    }
    Ok(())
}

fn shape(service: &Node, job: &mut Job, count: Option<u32>, is_awaited: bool) {
    let (mode, restart) = (service.at("deploy.mode"), service.key("restart"));
    if is_awaited || mode.is(&["replicated-job"]) {
        job.set("tasks", count.or(Some(1)));
        restart.is(&["no", "false"]);
        // Without a number, Compose tries for ever.
        let retries = |text: &str| {
            text.strip_prefix("on-failure")?
                .strip_prefix(':')
                .map_or(Some(100), |it| it.parse().ok())
        };
        return job.set("retries", restart.parse::<u32>(retries));
    }
    if mode.is(&["global"]) {
        job.set("every_host", Some(true));
    } else {
        mode.is(&["replicated"]);
        job.set("replicas", count);
    }
    job.recreates = service.at("deploy.update_config.order").is(&["stop-first"]);
    if !restart.is(&["always", "unless-stopped"]) && restart.is_present() {
        restart.note(Changed, "a service is restarted whenever it exits; if this runs once, write tasks = 1 in place of `class` and `replace`");
    }
}

fn words(node: &Node) -> Option<Vec<String>> {
    match node.is_list() {
        true => node.items().iter().map(Node::text).collect(),
        false => node.parse(shlex::split),
    }
}

fn program(service: &Node, job: &mut Job) {
    let (image, build) = (service.key("image").text(), service.key("build"));
    let image = image.unwrap_or_else(|| format!("localhost/{}", job.name.to_lowercase()));
    job.set_image(&image);
    if build.is_present() || !service.key("image").is_present() {
        build.note(
            Fix,
            "Tailbound builds no images; push this one to a registry, and name it in `image`",
        );
    }
    let [entry_point, command] = ["entrypoint", "command"].map(|key| {
        let node = service.key(key);
        words(&node).or_else(|| {
            node.is_present()
                .then(|| node.note(Fix, "its words cannot be told apart; check its quotes"));
            None
        })
    });
    job.replaces_entry_point = entry_point.is_some();
    job.words = entry_point.into_iter().flatten().filter(|it| !it.is_empty()).collect();
    job.words.extend(command.into_iter().flatten());
    job.set(
        "stop_timeout",
        service.key("stop_grace_period").parse(docker_seconds).map(units::time),
    );
    // Every container has these.
    service.key("init").is(&["true"]);
    service.key("network_mode").is(&["host", "bridge"]);
}

fn environment(project: &Project, service: &Node, job: &mut Job) -> Result<(), String> {
    for file in service.key("env_file").items() {
        let Some(path) = file.text().or_else(|| file.key("path").text()) else { continue };
        let (path, is_optional) = (project.folder.join(path), file.key("required").is(&["false"]));
        match project.around.read(&path) {
            Ok(_) => job.env.extend(read_variables(&path, project.around, project.lookup)?),
            Err(_) if is_optional => {}
            Err(cause) => file.note(Fix, format!("{cause}, so its variables are missing")),
        }
    }
    let node = service.key("environment");
    let listed = node.items().into_iter().filter_map(|item| {
        let text = item.text()?;
        let (name, value) =
            text.split_once('=').map_or((&*text, None), |(name, it)| (name, Some(it.to_owned())));
        Some((name.trim().to_owned(), value, item))
    });
    let named =
        node.entries().into_iter().filter(|(_, it)| it.peek().is_some() || !it.is_present());
    for (name, value, node) in listed.chain(named.map(|(name, it)| (name.into(), it.text(), it))) {
        match value.or_else(|| (project.lookup)(&name)) {
            Some(value) => job.set_variable(&name, value),
            None => node
                .note(LeftOut, format!("{name} takes its value from your shell, which has none")),
        }
    }
    Ok(())
}

/// `8080`, or `8080-8082`.
fn port_range(text: &str) -> Option<std::ops::RangeInclusive<u16>> {
    let (first, last) = text.split_once('-').unwrap_or((text, text));
    Some(first.trim().parse().ok()?..=last.trim().parse().ok()?)
}

fn ports(service: &Node, job: &mut Job) {
    let published = service.key("ports").items().into_iter().map(|it| (it, true));
    for (port, is_published) in
        published.chain(service.key("expose").items().into_iter().map(|it| (it, false)))
    {
        let long = || {
            let parts = ["host_ip", "published", "target"].map(|key| port.key(key).peek());
            let protocol = port.key("protocol").peek().unwrap_or("tcp".into());
            format!("{}/{protocol}", Vec::from_iter(parts.into_iter().flatten()).join(":"))
        };
        let text = port.peek().unwrap_or_else(long);
        let mut parts = text.trim_end_matches("/tcp").rsplit(':');
        let (inner, outer, address) =
            (parts.next().unwrap_or_default(), parts.next(), parts.next());
        let Some(range) = port_range(inner) else { continue };
        range.for_each(|it| job.listen(it));
        port.text();
        ["host_ip", "published", "target", "protocol"]
            .into_iter()
            .for_each(|key| port.key(key).pass());
        if address.is_some_and(|it| it != "0.0.0.0") {
            port.remark(Changed, format!("port {inner} is open on every address that the program listens on, not on one alone"));
        }
        if is_published && outer.is_some_and(|it| it != inner) {
            port.remark(Changed, format!("ports are not mapped, so this is port {inner} of the host; a gateway can `expose` it"));
        }
    }
}

fn health(node: &Node, job: &mut Job) {
    let test = node.key("test");
    let line = Vec::from_iter(test.items().iter().filter_map(Node::peek)).join(" ");
    if node.key("disable").is(&["true"]) || line == "NONE" {
        return node.pass();
    }
    if !node.is_present() {
        return;
    }
    let check = Check::of_command(&line).inspect(|_| test.pass()).unwrap_or_else(|| {
        test.note(Changed, "a check cannot run a command, so `ready` only connects to the port");
        Check::new(None, "tcp", true)
    });
    let times = ["interval", "timeout"].map(|key| node.key(key).parse(docker_seconds));
    job.checks.insert("ready", check.with_timing(times, node.key("retries").number()));
    job.warmup = node.key("start_period").parse(docker_seconds).unwrap_or_default();
}

fn resources(service: &Node, job: &mut Job) {
    let [limits, reserved] =
        ["limits", "reservations"].map(|it| service.at("deploy.resources").key(it));
    job.set_cpu(
        [reserved.key("cpus"), limits.key("cpus"), service.key("cpus")]
            .iter()
            .find_map(Node::number),
    );
    let limit = [limits.key("memory"), service.key("mem_limit")]
        .iter()
        .find_map(|it| it.parse(docker_bytes));
    let request = Some(reserved.key("memory")).filter(Node::is_present);
    job.set_memory(limit, &request.unwrap_or(service.key("mem_reservation")), docker_bytes);
    let processes =
        [limits.key("pids"), service.key("pids_limit")].iter().find_map(Node::number::<u32>);
    job.set("max_processes", processes);
}

/// `names` gives each imported service's job.
fn order(service: &Node, names: &BTreeMap<&str, String>, (job, hosts): (&mut Job, &mut Vec<Host>)) {
    let node = service.key("depends_on");
    let listed = node.items().into_iter().chain(service.key("links").items());
    let listed = listed.filter_map(|it| Some((it.text()?, it)));
    for (text, node) in listed.chain(node.entries().into_iter().map(|(name, it)| (name.into(), it)))
    {
        let (name, alias) = text.split_once(':').unwrap_or((&text, &text));
        let Some(other) = names.get(name) else {
            node.note(LeftOut, format!("{name} was not imported"));
            continue;
        };
        node.key("condition").is(&["service_started", "service_healthy", TO_COMPLETE]);
        node.key("required").is(&["true"]);
        job.after.insert(other.clone());
        hosts.push(Host {
            name: alias.into(),
            within: None,
            job: other.clone(),
            ports: BTreeMap::new(),
        });
    }
}
