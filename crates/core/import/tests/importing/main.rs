//! Manifests in, and job files and notes out.

mod compose;
mod kubernetes;

use std::{
    collections::BTreeMap,
    path::{Path, PathBuf},
};

use serde_json::Value;
use tailbound_import::{Imported, Surroundings, Weight};

/// Files by path, and the shell's variables under `$NAME`.
struct Machine(BTreeMap<PathBuf, Vec<u8>>);

fn plain(path: &Path) -> PathBuf {
    path.strip_prefix(".").unwrap_or(path).into()
}

impl Surroundings for Machine {
    fn read(&self, path: &Path) -> Result<Vec<u8>, String> {
        self.0.get(&plain(path)).cloned().ok_or(format!("cannot read {}", path.display()))
    }

    fn list(&self, path: &Path) -> Option<Vec<String>> {
        let inside = self.0.keys().filter(|it| it.parent() == Some(&plain(path)));
        let names = inside.map(|it| it.file_name().unwrap().to_str().unwrap().to_owned());
        Some(Vec::from_iter(names)).filter(|it| !it.is_empty())
    }

    fn variable(&self, name: &str) -> Option<String> {
        String::from_utf8(self.read(Path::new(&format!("${name}"))).ok()?).ok()
    }
}

/// Imports the files that end in `.yaml`, in order.
fn try_import(files: &[(&str, impl AsRef<[u8]>)]) -> Result<Imported, String> {
    let machine =
        Machine(files.iter().map(|(path, it)| (path.into(), it.as_ref().into())).collect());
    let paths = files.iter().filter(|it| it.0.ends_with(".yaml")).map(|it| it.0.into());
    tailbound_import::import(&Vec::from_iter(paths), None, &machine)
}

fn import(text: &str) -> Imported {
    try_import(&[("a.yaml", text)]).unwrap()
}

/// One job as the job file's reader understands it, which must have nothing to warn of.
#[track_caller]
fn job(imported: &Imported, name: &str) -> Value {
    let spec = tailbound_jobfile::parse(&imported.jobs[name]).unwrap();
    assert_eq!(tailbound_jobfile::likely_mistakes(&spec).next(), None);
    tailbound_jobfile::to_json(&spec)
}

/// The fields of `object` that have a note of this weight.
fn noted<'a>(imported: &'a Imported, object: &str, weight: Weight) -> Vec<&'a str> {
    let notes = imported.notes.iter().filter(|it| it.object == object && it.weight == weight);
    notes.map(|it| &*it.field).collect()
}

#[track_caller]
fn assert_hidden(imported: &Imported, secret: &str) {
    assert!(imported.secrets.values().flatten().any(|it| it.contains(secret)), "{secret} is lost");
    let shown = format!("{:?} {:?}", imported.jobs, imported.notes);
    assert!(!shown.contains(secret), "{secret} is in {shown}");
}

/// Every mapping in `value`, with its path.
fn mappings(value: &Value, path: String, found: &mut Vec<String>) {
    let fields =
        value.as_object().into_iter().flatten().map(|(key, it)| (key.replace('/', "~1"), it));
    let items =
        value.as_array().into_iter().flatten().enumerate().map(|(at, it)| (at.to_string(), it));
    fields.chain(items).for_each(|(key, it)| mappings(it, format!("{path}/{key}"), found));
    found.extend(value.is_object().then_some(path));
}

#[test]
fn a_field_that_is_added_anywhere_changes_a_job_or_is_reported() {
    for text in [compose::SHOP, kubernetes::SHOP] {
        let documents = Value::Array(serde_saphyr::from_multiple(text).unwrap());
        let as_text = |it: &Value| {
            Vec::from_iter(it.as_array().unwrap().iter().map(Value::to_string)).join("\n---\n")
        };
        let (before, mut paths) = (import(&as_text(&documents)), Vec::new());
        mappings(&documents, String::new(), &mut paths);
        assert!(paths.len() > 15);
        // Labels and selectors only tie objects together, and `x-` fields only hold anchors.
        paths.retain(|it| !["abels", "selector", "/x-"].iter().any(|word| it.contains(word)));
        for path in paths {
            let mut changed = documents.clone();
            changed.pointer_mut(&path).unwrap()["novel"] = "x".into();
            let after = import(&as_text(&changed));
            let is_within_a_note = |note: &tailbound_import::Note| {
                let field = note.field.replace(['.', '['], "/").replace(']', "");
                !field.is_empty() && format!("{path}/").contains(&format!("/{field}/"))
            };
            assert!(after != before || after.notes.iter().any(is_within_a_note), "{path}");
        }
    }
}

#[test]
fn a_file_means_the_same_however_it_was_saved() {
    for text in [compose::SHOP, kubernetes::SHOP] {
        let utf16 = "\u{feff}".encode_utf16().chain(text.encode_utf16()).flat_map(u16::to_le_bytes);
        for bytes in [
            format!("\u{feff}{}", text.replace('\n', "\r\n")).into(),
            format!("---\n# nothing\n---\n{text}\n...\n").into(),
            Vec::from_iter(utf16),
        ] {
            assert_eq!(try_import(&[("a.yaml", bytes)]).unwrap(), import(text));
        }
    }
}

#[test]
fn what_cannot_be_read_is_named_and_no_error_shows_a_value() {
    let bomb = (1..30).map(|at| format!("a{at}: &a{at} [*a{0}, *a{0}, *a{0}]\n", at - 1));
    for (text, cause) in [
        ("kind: Job\nmetadata:\n  name: {{ .Release.Name }}", "line 3 is a Helm template"),
        ("kind: Job\nspec:\n  {{- if x }}\n  a: hunter2", "if line 3 is a template"),
        ("services:\n  a:\n    image: hunter2\n\tports: []", "found a tab"),
        ("services:\n  a:\n    image: hunter2\n    image: b", "line 4"),
        ("services:\n  a:\n    ports: !reset []", "docker compose config"),
        ("services:\n  a:\n    image: a:${TAG:?}", "TAG must be set"),
        ("services:\n  a:\n    image: a:${TAG", "is not closed"),
        ("services:\n  a:\n    extends: a", "is a cycle"),
        ("kind: Kustomization\nresources: [a]", "kubectl kustomize"),
        ("services:\n  a:\u{a0}b\n    image: a", "line 2 has a no-break space"),
        ("```yaml\nservices: {}\n```", "line 1 is a Markdown fence"),
        ("on: push", "neither a Compose file nor a Kubernetes object"),
        ("", "found no Compose service"),
        (&format!("a0: &a0 [x]\n{}", String::from_iter(bomb)), "a.yaml"),
    ] {
        let error = try_import(&[("a.yaml", text)]).unwrap_err();
        assert!(error.contains(cause) && !error.contains("hunter2"), "{text}: {error}");
    }
}
