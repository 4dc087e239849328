//! Turns each object that runs pods into a job.

use std::collections::BTreeMap;

use super::{Objects, Pod, container, take_up};
use crate::{
    Weight::{Changed, Fix, LeftOut},
    job::{Application, Job},
    tree::Node,
    units,
};

/// Kubernetes' defaults for `backoffLimit` and `terminationGracePeriodSeconds`.
const RETRIES: u32 = 6;
const GRACE_SECONDS: f64 = 30.0;

pub(super) fn read<'a>(
    objects: &'a Objects,
    owner: Node<'a>,
    application: &mut Application,
) -> Option<Pod<'a>> {
    let (kind, spec) = (owner.key("kind").peek()?, owner.key("spec"));
    let template = match &*kind {
        "Deployment"
        | "StatefulSet"
        | "DaemonSet"
        | "ReplicaSet"
        | "ReplicationController"
        | "Job" => spec.key("template"),
        "CronJob" => spec.at("jobTemplate.spec.template"),
        "Pod" => owner.clone(),
        _ => return None,
    };
    let pod = template.key("spec");
    let containers = pod.key("containers").items();
    let named =
        template.at("metadata.annotations").key("kubectl.kubernetes.io/default-container").peek();
    let main = containers.iter().position(|it| it.key("name").peek() == named).unwrap_or(0);
    if let Some((weight, reason)) = reason_to_pass(&owner, containers.get(main)) {
        owner.note(weight, reason);
        return None;
    }
    take_up(&owner);
    let name =
        [owner.at("metadata.name"), owner.at("metadata.generateName")].iter().find_map(Node::text);
    let mut job = application.new_job(&name.unwrap_or_default(), &owner);
    match &*kind {
        "CronJob" => schedule(&spec, &mut job),
        "Job" => batch(&spec, &mut job),
        "Pod" if pod.key("restartPolicy").is(&["Never", "OnFailure"]) => job.set("tasks", Some(1)),
        "DaemonSet" => job.set("every_host", Some(true)),
        _ => service(&spec, &mut job),
    }
    // These only tie the object to its pods and its Services.
    [spec.key("selector"), template.at("metadata.labels")].iter().for_each(Node::pass);
    placement(&pod, &mut job);
    let (at, container) = (application.jobs.len(), containers[main].clone());
    container::read(objects, (&owner, &pod, &container), &mut job, application);
    application.jobs.push(job);
    for sidecar in containers.iter().enumerate().filter(|it| it.0 != main).map(|it| it.1) {
        sidecar.note(
            Fix,
            "a job has one container; run this as a job of its own, perhaps with `every_host`",
        );
    }
    init_containers(objects, (&owner, &pod), at, application);
    Some(Pod { owner, template, container, job: at })
}

fn reason_to_pass(owner: &Node, container: Option<&Node>) -> Option<(crate::Weight, &'static str)> {
    let is_made = owner.at("metadata.ownerReferences").items().iter().any(|it| {
        matches!(
            it.key("kind").peek().as_deref(),
            Some("Deployment" | "ReplicaSet" | "StatefulSet" | "DaemonSet" | "Job" | "CronJob")
        )
    });
    if is_made {
        Some((LeftOut, "another object made it"))
    } else if container.is_none_or(|it| it.key("image").peek().is_none()) {
        Some((
            Fix,
            "it has no container with an image, so it is not imported; if it is a patch, apply that first",
        ))
    } else if owner.at("spec.replicas").is(&["0"]) || owner.at("spec.suspend").is(&["true"]) {
        Some((LeftOut, "it is suspended or has no replicas; to import it, change that"))
    } else {
        None
    }
}

fn service(spec: &Node, job: &mut Job) {
    job.set("replicas", spec.key("replicas").number::<u32>());
    let strategy = spec.at("strategy.type");
    job.recreates = strategy.is(&["Recreate"]) || job.object.starts_with("StatefulSet");
    strategy.is(&["RollingUpdate"]);
    if spec.key("serviceName").is_present()
        && job.fields.get("replicas").is_some_and(|it| it.as_integer() > Some(1))
    {
        spec.key("serviceName").note(Fix, "replicas have no names by which to find each other; each has its number in TAILBOUND_TASK_INDEX");
    }
}

fn batch(spec: &Node, job: &mut Job) {
    let at_once = spec.key("parallelism").number::<u32>().unwrap_or(1);
    let tasks = spec.key("completions").number().unwrap_or(at_once);
    job.set("tasks", Some(tasks));
    job.set("max_running", (at_once < tasks).then_some(at_once));
    let retries = spec.key("backoffLimit").number().unwrap_or(RETRIES);
    job.set("retries", Some(retries.min(tailbound_jobfile::limits::MAX_RETRIES)));
    if let Some(seconds) = spec.key("activeDeadlineSeconds").number() {
        job.set("timeout", Some(units::time(seconds)));
        spec.key("activeDeadlineSeconds")
            .remark(Changed, "`timeout` is for each attempt, not for the whole run");
    }
    spec.key("completionMode").is(&["NonIndexed"]);
    spec.key("suspend").is(&["false"]);
    spec.at("template.spec.restartPolicy").is(&["Never", "OnFailure"]);
}

fn schedule(spec: &Node, job: &mut Job) {
    batch(&spec.at("jobTemplate.spec"), job);
    let text = spec.key("schedule").text().unwrap_or_default();
    let zoned =
        text.trim_start_matches("CRON_").strip_prefix("TZ=").and_then(|it| it.split_once(' '));
    job.set("schedule", Some(zoned.map_or(&*text, |it| it.1)));
    job.set("time_zone", spec.key("timeZone").text().or(zoned.map(|it| it.0.into())));
    spec.key("concurrencyPolicy").is(&["Forbid"]);
    spec.key("suspend").is(&["false"]);
}

fn placement(pod: &Node, job: &mut Job) {
    let label = |key: &str| match key {
        "kubernetes.io/hostname" => "host".to_owned(),
        "topology.kubernetes.io/zone" => "zone".to_owned(),
        other => other.to_owned(),
    };
    let selector = pod.key("nodeSelector");
    let labels = selector
        .entries()
        .into_iter()
        .filter(|(key, it)| !(key.ends_with("kubernetes.io/os") && it.is(&["linux"])));
    let labels = BTreeMap::from_iter(labels.filter_map(|(key, it)| Some((label(key), it.text()?))));
    if !labels.is_empty() {
        selector.remark(Changed, "give your hosts the labels in `require`");
        job.set("require", Some(labels));
    }
    let spread = pod.key("topologySpreadConstraints").items().into_iter().next();
    let spread = spread.filter(|_| !job.is_batch() && !job.fields.contains_key("every_host"));
    job.set("spread", spread.and_then(|it| it.key("topologyKey").text()).map(|it| label(&it)));
    job.set(
        "stop_timeout",
        Some(units::time(
            pod.key("terminationGracePeriodSeconds").number().unwrap_or(GRACE_SECONDS),
        )),
    );
    pod.key("restartPolicy").is(&["Always"]);
    pod.key("hostNetwork").is(&["true"]);
}

/// Each becomes a batch job, which the next one follows, and at last the pod's own job.
fn init_containers(
    objects: &Objects,
    (owner, pod): (&Node, &Node),
    main: usize,
    application: &mut Application,
) {
    let is_shared = |mount: &Node| {
        let volumes = pod.key("volumes").items();
        let volume = volumes.iter().find(|it| it.key("name").peek() == mount.key("name").peek());
        !volume.is_some_and(|it| it.key("configMap").is_present() || it.key("secret").is_present())
    };
    for init in pod.key("initContainers").items() {
        if init.key("restartPolicy").is_present()
            || init.key("volumeMounts").items().iter().any(is_shared)
        {
            init.note(Fix, "it shares its pod's files or life, which jobs cannot; do its work at the start of `command`");
            continue;
        }
        let name = format!(
            "{}-{}",
            application.jobs[main].name,
            init.key("name").peek().unwrap_or_default()
        );
        let mut job = application.new_job(&name, owner);
        job.set("tasks", Some(1));
        job.set("retries", Some(RETRIES));
        for field in ["schedule", "time_zone", "require"] {
            job.set(field, application.jobs[main].fields.get(field).cloned());
        }
        container::read(objects, (owner, pod, &init), &mut job, application);
        init.remark(Changed, format!("it is the batch job {}, which runs once for all replicas, and again when its file changes", job.name));
        job.after = std::mem::replace(&mut application.jobs[main].after, [job.name.clone()].into());
        application.jobs.push(job);
    }
}
