//! Reads Compose files.

mod merge;
mod mounts;
mod service;
mod variables;

use std::{
    collections::{BTreeMap, BTreeSet},
    path::Path,
};

use serde_json::{Value, json};

use self::{merge::merge, variables::Filler};
use crate::{
    Surroundings,
    Weight::Fix,
    job::Application,
    tree::{Node, Object},
    yaml,
};

/// More services that extend each other than this are a cycle.
const MAX_EXTENDS: usize = 16;

/// What a service's fields refer to.
struct Project<'a> {
    /// Relative paths start here.
    folder: &'a Path,
    around: &'a dyn Surroundings,
    lookup: &'a dyn Fn(&str) -> Option<String>,
    /// The fields beside `services`.
    top: Node<'a>,
}

/// The first format had its services at the top.
fn is_first_format(document: &Value) -> bool {
    let is_service =
        |it: &Value| ["image", "build", "extends"].iter().any(|key| it.get(key).is_some());
    document.get("services").is_none()
        && document.as_object().is_some_and(|it| !it.is_empty() && it.values().all(is_service))
}

pub(crate) fn is_project(document: &Value) -> bool {
    document.get("services").is_some_and(Value::is_object)
        || document.get("include").is_some()
        || is_first_format(document)
}

pub(crate) fn read(
    files: Vec<(&Path, Value)>,
    env_file: Option<&Path>,
    around: &dyn Surroundings,
    application: &mut Application,
) -> Result<(), String> {
    let Some(first) = files.first().map(|it| it.0) else { return Ok(()) };
    let folder = first.parent().unwrap_or(Path::new(""));
    let (beside, shell) = (folder.join(".env"), |name: &str| around.variable(name));
    let env_file = env_file.or(around.read(&beside).is_ok().then_some(&beside));
    let saved = env_file.map(|path| read_variables(path, around, &shell)).transpose()?;
    let lookup = |name: &str| shell(name).or_else(|| saved.as_ref()?.get(name).cloned());

    let mut whole = json!({});
    for (path, document) in files {
        let mut document =
            if is_first_format(&document) { json!({"services": document}) } else { document };
        let names = Vec::from_iter(
            document["services"].as_object().into_iter().flat_map(|it| it.keys().cloned()),
        );
        let extend = |name: String| Ok((extended(&document, &name, (path, around), 0)?, name));
        for (service, name) in names.into_iter().map(extend).collect::<Result<Vec<_>, String>>()? {
            document["services"][name] = service;
        }
        merge(&mut whole, document);
    }
    let mut services = Vec::new();
    for (name, service) in whole["services"].take().as_object().into_iter().flatten() {
        services.push((name.clone(), filled(format!("service {name}"), service.clone(), &lookup)?));
    }
    // Anchors live in these, and have been copied to where they are used.
    whole.as_object_mut().into_iter().for_each(|it| it.retain(|key, _| !key.starts_with("x-")));
    let top = filled("the Compose file".into(), whole, &lookup)?;
    let project = Project { folder, around, lookup: &lookup, top: top.root() };
    service::read_all(&project, &services, application)?;
    // A volume's bare name says nothing that its mounts have not.
    let volumes = project.top.key("volumes");
    if volumes.entries().iter().all(|(_, it)| !it.is_present()) {
        volumes.pass();
    }
    let objects = services.iter().map(|it| &it.1).chain([&top]);
    application.notes.extend(objects.flat_map(Object::finish));
    Ok(())
}

fn read_variables(
    path: &Path,
    around: &dyn Surroundings,
    lookup: &dyn Fn(&str) -> Option<String>,
) -> Result<BTreeMap<String, String>, String> {
    let text = yaml::text(path, around)?;
    variables::read_file(&text, lookup).map_err(|cause| format!("{}: {cause}", path.display()))
}

/// The service `name`, laid over the one that it extends.
fn extended(
    document: &Value,
    name: &str,
    (path, around): (&Path, &dyn Surroundings),
    depth: usize,
) -> Result<Value, String> {
    let fail = |cause: &str| format!("{}: service {name}: {cause}", path.display());
    let services = document.get("services").unwrap_or(document);
    let mut service =
        services.get(name).ok_or_else(|| fail("it is extended, but not defined"))?.clone();
    let Some(extends) = service.as_object_mut().and_then(|it| it.remove("extends")) else {
        return Ok(service);
    };
    let parent = extends.as_str().or(extends["service"].as_str()).filter(|_| depth < MAX_EXTENDS);
    let parent = parent.ok_or_else(|| fail("`extends` names no service, or is a cycle"))?;
    let mut base = match extends["file"].as_str().map(|file| path.with_file_name(file)) {
        None => extended(document, parent, (path, around), depth + 1)?,
        Some(other)
            if other.parent().into_iter().eq(path.parent())
                || other.parent() == Some(Path::new(".")) =>
        {
            let document = yaml::read(&other, around)?.pop().unwrap_or_default();
            extended(&document, parent, (&other, around), depth + 1)?
        }
        // Its paths would be relative to that folder.
        Some(_) => {
            return Err(fail(
                "it extends a file in another folder; merge the files first: docker compose config | tailbound import -",
            ));
        }
    };
    merge(&mut base, service);
    Ok(base)
}

/// An object of `value`, with its variables filled in.
fn filled(
    name: String,
    mut value: Value,
    lookup: &dyn Fn(&str) -> Option<String>,
) -> Result<Object, String> {
    fn fill(value: &mut Value, filler: &mut Filler) -> Result<(), String> {
        match value {
            Value::String(text) => filler.fill(text).map(|filled| *text = filled),
            Value::Array(items) => items.iter_mut().try_for_each(|it| fill(it, filler)),
            Value::Object(fields) => fields.values_mut().try_for_each(|it| fill(it, filler)),
            _ => Ok(()),
        }
    }
    let mut filler = Filler { lookup, unset: BTreeSet::new() };
    fill(&mut value, &mut filler).map_err(|cause| format!("{name}: {cause}"))?;
    let object = Object::new(name, value);
    if !filler.unset.is_empty() {
        let names = Vec::from_iter(filler.unset).join(", ");
        let text = format!(
            "nothing sets {names}, which came out empty; set that in your shell or .env, and import again"
        );
        object.root().remark(Fix, text);
    }
    Ok(object)
}
