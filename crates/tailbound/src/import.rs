//! `import`: finds the manifests, and writes what they come to.

use std::{
    fs::{self, DirBuilder, File},
    io::{self, Read, Write},
    os::unix::fs::{DirBuilderExt, OpenOptionsExt},
    path::{Path, PathBuf},
};

use serde_json::json;
use tailbound_import::{Imported, MAX_MANIFEST_BYTES, Surroundings, Weight};

use crate::{
    failure::{Failure, Outcome},
    terminal::{BOLD, DIM, Text, WARN, say, say_json, words::counted},
};

/// In the order in which Compose looks for them.
const COMPOSE_FILES: [&str; 4] =
    ["compose.yaml", "compose.yml", "docker-compose.yaml", "docker-compose.yml"];
/// `apply` passes over folders, and so over this one.
const SECRETS: &str = "secrets";

#[derive(clap::Args)]
pub struct Options {
    /// Compose files or Kubernetes manifests, folders of them, or - for standard input
    #[arg(required = true, value_name = "FILE_OR_FOLDER")]
    paths: Vec<PathBuf>,
    /// The folder for the job files. No file in it is overwritten
    #[arg(long, value_name = "FOLDER", default_value = "jobs")]
    out: PathBuf,
    /// Take a Compose file's variables from this file, and not from the .env beside it
    #[arg(long, value_name = "FILE")]
    env_file: Option<PathBuf>,
    /// Print the jobs' names, the secrets' names and the notes as JSON
    #[arg(long)]
    json: bool,
}

struct ThisMachine;

impl Surroundings for ThisMachine {
    fn read(&self, path: &Path) -> Result<Vec<u8>, String> {
        let read = || {
            let source: Box<dyn Read> =
                if path == "-" { Box::new(io::stdin()) } else { Box::new(File::open(path)?) };
            let mut bytes = Vec::new();
            source.take(MAX_MANIFEST_BYTES as u64 + 1).read_to_end(&mut bytes).map(|_| bytes)
        };
        read().map_err(|cause| format!("cannot read {}: {cause}", path.display()))
    }

    fn list(&self, path: &Path) -> Option<Vec<String>> {
        let entries = fs::read_dir(path).ok()?.flatten();
        let mut names =
            Vec::from_iter(entries.map(|it| it.file_name().to_string_lossy().into_owned()));
        names.sort();
        Some(names)
    }

    fn variable(&self, name: &str) -> Option<String> {
        std::env::var(name).ok()
    }
}

/// What Compose would read in a folder, or else what `kubectl apply -f` would.
fn manifests(path: &Path) -> Vec<PathBuf> {
    let Some(mut names) = ThisMachine.list(path) else { return vec![path.into()] };
    match COMPOSE_FILES.into_iter().find(|it| names.iter().any(|name| name == it)) {
        Some(main) => {
            let over = COMPOSE_FILES.map(|it| it.replace(".y", ".override.y"));
            let over = over.into_iter().find(|it| names.contains(it));
            names = [main.to_owned()].into_iter().chain(over).collect();
        }
        None => names.retain(|name| {
            let ending = name.rsplit('.').next().unwrap_or_default().to_lowercase();
            !name.starts_with('.') && ["yaml", "yml", "json"].contains(&&*ending)
        }),
    }
    names.iter().map(|name| path.join(name)).collect()
}

pub fn run(Options { paths, out, env_file, json }: Options) -> Outcome {
    let paths = Vec::from_iter(paths.iter().flat_map(|path| manifests(path)));
    let imported = tailbound_import::import(&paths, env_file.as_deref(), &ThisMachine);
    let imported = imported.map_err(Failure::bad_input)?;
    write(&out, &imported).map_err(|(path, cause)| {
        let advice = "choose another folder with --out";
        Failure::bad_input(format!("cannot write {}: {cause}; {advice}", path.display()))
    })?;
    if json {
        say_json(&as_json(&imported))
    } else {
        tell(&out, &imported)
    }
    Ok(())
}

fn write(out: &Path, imported: &Imported) -> Result<(), (PathBuf, io::Error)> {
    let jobs = imported
        .jobs
        .iter()
        .map(|(name, text)| (out.join(format!("{name}.toml")), text.clone(), 0o666));
    // `secret set` drops one final newline.
    let secrets = imported.secrets.iter().filter_map(|(name, value)| {
        Some((out.join(SECRETS).join(name), format!("{}\n", value.as_ref()?), 0o600))
    });
    let files = Vec::from_iter(jobs.chain(secrets));
    if let Some((path, ..)) = files.iter().find(|it| it.0.symlink_metadata().is_ok()) {
        return Err((path.clone(), io::Error::other("it exists, so nothing was written")));
    }
    fs::create_dir_all(out).map_err(|cause| (out.into(), cause))?;
    if files.len() > imported.jobs.len() {
        let folder = out.join(SECRETS);
        let made = DirBuilder::new().recursive(true).mode(0o700).create(&folder);
        made.and_then(|()| fs::write(folder.join(".gitignore"), "*\n"))
            .map_err(|cause| (folder, cause))?;
    }
    files.into_iter().try_for_each(|(path, text, mode)| {
        let file = File::options().write(true).create_new(true).mode(mode).open(&path);
        file.and_then(|mut file| file.write_all(text.as_bytes())).map_err(|cause| (path, cause))
    })
}

fn as_json(Imported { jobs, secrets, notes }: &Imported) -> serde_json::Value {
    let secrets = secrets.iter().map(|(name, it)| json!({"name": name, "has_value": it.is_some()}));
    let notes = notes.iter().map(|it| {
        json!({"object": it.object, "kind": it.weight.label(), "field": it.field, "text": it.text})
    });
    json!({"jobs": Vec::from_iter(jobs.keys()), "secrets": Vec::from_iter(secrets), "notes": Vec::from_iter(notes)})
}

fn tell(out: &Path, imported: &Imported) {
    let lines = imported.lines();
    for of_object in lines.chunk_by(|one, next| one.0 == next.0) {
        say(Text::styled(BOLD, of_object[0].0));
        for (_, weight, line) in of_object {
            let style = if *weight == Weight::Fix { WARN } else { DIM };
            say(Text::styled(style, format!("  {:<9}", weight.label())).then(format!(" {line}")));
        }
    }
    let quoted =
        |path: &Path| shlex::try_quote(&path.to_string_lossy()).unwrap_or_default().into_owned();
    let (folder, secrets) = (quoted(out), quoted(&out.join(SECRETS)));
    let names = Vec::from_iter(imported.jobs.keys().map(String::as_str)).join(", ");
    say("");
    say(Text::styled(
        BOLD,
        format!("Wrote {} to {folder}: {names}", counted(imported.jobs.len() as u32, "job file")),
    ));
    match lines.iter().filter(|it| it.1 == Weight::Fix).count() {
        0 => say("To run them:"),
        count => {
            say(format!("Mend the {} marked \"to fix\", and then:", counted(count as u32, "point")))
        }
    }
    for (name, _) in imported.secrets.iter().filter(|it| it.1.is_none()) {
        say(format!("  tailbound secret set {name} < FILE    # its value was not found"));
    }
    if imported.secrets.values().any(Option::is_some) {
        say(format!(
            "  (cd {secrets} && for name in *; do tailbound secret set $name < $name || exit; done) && rm -r {secrets}"
        ));
    }
    say(format!("  tailbound apply {folder} --wait"));
}
