//! Reads Kubernetes objects.

mod container;
mod network;
mod settings;
mod workload;

use serde_json::Value;

use crate::{
    Weight::{Fix, LeftOut},
    job::Application,
    tree::{Node, Object},
};

/// All the objects, for those that name each other.
struct Objects(Vec<Object>);

/// A pod's template, and the job that it became.
struct Pod<'a> {
    /// The object that holds it.
    owner: Node<'a>,
    template: Node<'a>,
    container: Node<'a>,
    job: usize,
}

fn namespace(object: &Node) -> Option<String> {
    object.at("metadata.namespace").peek()
}

/// An object with no namespace goes to whichever is given when it is applied.
fn are_neighbours(one: &Node, other: &Node) -> bool {
    namespace(one).zip(namespace(other)).is_none_or(|(one, other)| one == other)
}

impl Objects {
    fn of_kind(&self, kind: &str) -> impl Iterator<Item = Node<'_>> {
        self.0
            .iter()
            .map(Object::root)
            .filter(move |it| it.key("kind").peek().as_deref() == Some(kind))
    }

    /// The object of this kind and name that `user` would find.
    fn find(&self, kind: &str, name: &str, user: &Node) -> Option<Node<'_>> {
        let is_it = |it: &Node| {
            it.at("metadata.name").peek().as_deref() == Some(name) && are_neighbours(it, user)
        };
        self.of_kind(kind).find(is_it).inspect(take_up)
    }
}

/// Marks what only says which object this is.
fn take_up(object: &Node) {
    ["apiVersion", "kind", "metadata.name"].into_iter().for_each(|it| object.at(it).pass());
}

fn unpack(mut document: Value, objects: &mut Vec<Object>) {
    let kind = document["kind"].as_str().unwrap_or("an object").to_owned();
    match document.get_mut("items").filter(|_| kind.ends_with("List")).map(Value::take) {
        Some(Value::Array(items)) => {
            for mut item in items.into_iter().filter(Value::is_object) {
                // The items of a `DeploymentList` do not repeat their kind.
                if item.get("kind").is_none() {
                    item["kind"] = kind.trim_end_matches("List").into();
                }
                unpack(item, objects);
            }
        }
        _ => {
            let name = document["metadata"]["name"].as_str().unwrap_or_default();
            let mut shown = format!("{kind} {name}").trim().to_owned();
            if objects.iter().any(|it| it.name == shown) {
                shown += &format!(" (object {})", objects.len() + 1);
            }
            objects.push(Object::new(shown, document));
        }
    }
}

pub(crate) fn read(documents: Vec<Value>, application: &mut Application) {
    let mut objects = Vec::new();
    documents.into_iter().for_each(|document| unpack(document, &mut objects));
    let objects = Objects(objects);
    let pods = objects.0.iter().filter_map(|it| workload::read(&objects, it.root(), application));
    let pods = Vec::from_iter(pods);
    network::read(&objects, &pods, application);
    for object in &objects.0 {
        let root = object.root();
        match root.key("kind").peek().unwrap_or_default().as_str() {
            _ if root.is_touched() => {}
            "Kustomization" => root.note(
                Fix,
                "its changes are not applied; use: kubectl kustomize FOLDER | tailbound import -",
            ),
            "HorizontalPodAutoscaler" => {
                root.note(LeftOut, "give the job a `promise` and `max_replicas`")
            }
            "ConfigMap" | "Secret" | "PersistentVolumeClaim" => {
                root.note(LeftOut, "no imported job uses it")
            }
            _ => root.note(LeftOut, "this kind of object has no counterpart"),
        }
        application.notes.extend(object.finish());
    }
}
