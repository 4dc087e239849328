//! Turns Compose files and Kubernetes manifests into job files.
//!
//! `compose` and `kubernetes` read each document into `job` drafts. They read it through `tree`, which
//! remembers what was read, so whatever they pass over is reported without their knowing of it. Then
//! `addresses` rewrites the names by which the jobs reach each other, `secrets` takes out passwords,
//! and `render` writes TOML, which the job file's own reader checks.

mod addresses;
mod advice;
mod compose;
mod job;
mod kubernetes;
mod literals;
mod render;
mod secrets;
mod tree;
mod units;
mod yaml;

use std::{
    collections::BTreeMap,
    path::{Path, PathBuf},
};

use crate::job::Application;

/// The most that one manifest may have.
pub const MAX_MANIFEST_BYTES: usize = 16 << 20;

/// The machine on which the manifests lie.
pub trait Surroundings {
    /// Reads a file, or up to one byte more of it than [`MAX_MANIFEST_BYTES`].
    fn read(&self, path: &Path) -> Result<Vec<u8>, String>;
    /// The names in a folder, or `None` if the path is no folder.
    fn list(&self, path: &Path) -> Option<Vec<String>>;
    /// A variable of the user's shell.
    fn variable(&self, name: &str) -> Option<String>;
}

/// What the manifests come to.
#[derive(Debug, PartialEq)]
pub struct Imported {
    /// The text of each job's file, by name.
    pub jobs: BTreeMap<String, String>,
    /// The secrets that the jobs name, each with its value if the manifests gave one.
    pub secrets: BTreeMap<String, Option<String>>,
    /// Everything that was not carried over as it was.
    pub notes: Vec<Note>,
}

/// Something that was not carried over as it was. It never holds a value from the manifests that may be secret.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Note {
    /// What it is about, such as `service web` or `Deployment web`.
    pub object: String,
    /// How much it matters.
    pub weight: Weight,
    /// The field, as a path within the object. Empty for the whole object.
    pub field: String,
    /// What happened to it, and what to do. It may be empty for a field that is left out.
    pub text: String,
}

/// How much a [`Note`] matters.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Weight {
    /// The job will probably not work until its owner acts.
    Fix,
    /// It was carried over, and works somewhat differently.
    Changed,
    /// It has no counterpart.
    LeftOut,
}

impl Weight {
    /// In a word or two.
    pub fn label(self) -> &'static str {
        match self {
            Self::Fix => "to fix",
            Self::Changed => "changed",
            Self::LeftOut => "left out",
        }
    }
}

/// Reads the manifests. Later Compose files override earlier ones, and `env_file` takes the place of their `.env`.
pub fn import(
    paths: &[PathBuf],
    env_file: Option<&Path>,
    around: &dyn Surroundings,
) -> Result<Imported, String> {
    let (mut projects, mut objects) = (Vec::new(), Vec::new());
    let mut application = Application::default();
    for path in paths {
        for document in yaml::read(path, around)? {
            if document.get("kind").is_some() {
                objects.push(document);
            } else if compose::is_project(&document) {
                projects.push((path.as_path(), document));
            } else {
                let text = "a document in it is neither a Compose file nor a Kubernetes object";
                let (object, field) = (path.display().to_string(), String::new());
                application.notes.push(Note {
                    object,
                    weight: Weight::LeftOut,
                    field,
                    text: text.into(),
                });
            }
        }
    }
    compose::read(projects, env_file, around, &mut application)?;
    kubernetes::read(objects, &mut application);
    if application.jobs.is_empty() {
        let lines = render::lines(&application.notes.iter().collect::<Vec<_>>());
        let found = lines.iter().map(|(object, _, line)| format!("\n  {object}: {line}"));
        return Err(format!(
            "found no Compose service, and no Deployment, StatefulSet, DaemonSet, Job or CronJob to import{}",
            String::from_iter(found)
        ));
    }
    addresses::connect(&mut application);
    secrets::hide(&mut application);
    literals::keep(&mut application);
    Ok(render::finish(application))
}

impl Imported {
    /// The notes for a person: each line with its object and weight.
    pub fn lines(&self) -> Vec<(&str, Weight, String)> {
        render::lines(&Vec::from_iter(&self.notes))
    }
}
