//! Services, which give jobs the names that they were called by, and Ingresses, which give them routes.

use std::collections::BTreeMap;

use super::{Objects, Pod, are_neighbours, container, namespace, take_up};
use crate::{
    Weight::{Changed, Fix, LeftOut},
    job::{Application, Host, Route},
    tree::Node,
};

pub(super) fn read(objects: &Objects, pods: &[Pod], application: &mut Application) {
    for service in objects.of_kind("Service") {
        read_service(&service, pods, application);
    }
    for ingress in objects.of_kind("Ingress") {
        take_up(&ingress);
        for rule in ingress.at("spec.rules").items() {
            rule.at("http.paths")
                .items()
                .iter()
                .for_each(|path| route(objects, (&ingress, &rule, path), pods, application));
        }
        if ingress.at("spec.tls").is_present() {
            let text = "its routes are plain HTTP; store each certificate and key as one secret, and name that in `expose.tls`";
            ingress.at("spec.tls").note(Fix, text);
        }
    }
}

fn selected<'a>(service: &Node, pods: &'a [Pod<'a>]) -> Vec<&'a Pod<'a>> {
    let selector = service.at("spec.selector").entries();
    let has_labels = |pod: &&Pod| {
        let labels = pod.template.at("metadata.labels");
        selector.iter().all(|(key, value)| labels.key(key).peek() == value.peek())
    };
    pods.iter()
        .filter(|pod| !selector.is_empty() && are_neighbours(service, &pod.owner))
        .filter(has_labels)
        .collect()
}

/// The container's port behind one of a Service's.
fn target(port: &Node, pod: &Pod) -> Option<u16> {
    let target = Some(port.key("targetPort")).filter(Node::is_present);
    container::port(&pod.container, &target.unwrap_or(port.key("port")))
}

fn read_service(service: &Node, pods: &[Pod], application: &mut Application) {
    let mut selected = selected(service, pods);
    selected.retain(|pod| !application.jobs[pod.job].is_batch());
    let Some(pod) = selected.first() else {
        return service.note(Fix, "it selects no imported service, so its name will not resolve");
    };
    take_up(service);
    let (spec, job) = (service.key("spec"), &mut application.jobs[pod.job]);
    spec.key("selector").pass();
    if selected.len() > 1 {
        spec.key("selector").remark(
            Fix,
            format!("it selects several workloads, and calls go only to {}", job.name),
        );
    }
    let mut ports = BTreeMap::new();
    for port in spec.key("ports").items().iter().rev() {
        let is_tcp = port.key("protocol").is(&["TCP"]) || !port.key("protocol").is_present();
        if let Some(inner) = is_tcp.then(|| target(port, pod)).flatten() {
            ports.extend(port.key("port").number().map(|outer: u16| (outer, inner)));
            port.key("name").pass();
            job.listen_first(inner);
        }
    }
    if !spec.key("type").is(&["ClusterIP"]) && spec.key("type").is_present() {
        spec.key("type").note(
            Changed,
            format!("to take traffic from outside, give {} an `expose` route", job.name),
        );
    }
    let name = service.at("metadata.name").text().unwrap_or_default();
    let qualified = format!("{name}.{}", namespace(service).unwrap_or("default".into()));
    let host = |(name, within)| Host { name, within, job: job.name.clone(), ports: ports.clone() };
    application.hosts.extend([(name, namespace(service)), (qualified, None)].map(host));
}

fn route(
    objects: &Objects,
    (ingress, rule, path): (&Node, &Node, &Node),
    pods: &[Pod],
    application: &mut Application,
) {
    let backend = path.key("backend");
    let name = [backend.at("service.name"), backend.key("serviceName")].iter().find_map(Node::text);
    let service = name.and_then(|name| objects.find("Service", &name, ingress));
    let pod = service.as_ref().and_then(|it| {
        selected(it, pods).into_iter().find(|pod| !application.jobs[pod.job].is_batch())
    });
    let (Some(service), Some(pod)) = (service, pod) else {
        return path.note(LeftOut, "it leads to no imported service");
    };
    let Some(host) = rule.key("host").text().filter(|it| !it.contains('*')) else {
        return path
            .note(Fix, "a route needs a host name with no wildcard; add `expose` to its job");
    };
    let asked = [
        backend.at("service.port.number"),
        backend.at("service.port.name"),
        backend.key("servicePort"),
    ];
    let asked = asked.iter().find_map(Node::text);
    let is_asked = |it: &Node| it.key("port").peek() == asked || it.key("name").peek() == asked;
    let job = &mut application.jobs[pod.job];
    let port = service.at("spec.ports").items().into_iter().find(is_asked);
    let Some(port) = port.and_then(|it| target(&it, pod)) else {
        return path.note(Fix, "its Service has no such port, so the route is left out");
    };
    if !path.key("pathType").is(&["Prefix"]) && path.key("pathType").is_present() {
        path.key("pathType").note(Changed, "the path is a prefix of whole segments");
    }
    job.routes.push(Route { host, path: path.key("path").text().unwrap_or("/".into()), port });
}
