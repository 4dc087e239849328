//! The commands for job files, which need no cluster.

use std::{
    fs::File,
    io::{self, Read, Write},
    path::{Path, PathBuf},
};

use tailbound_jobfile::{Location, limits::MAX_FILE_BYTES};
use tailbound_model::{JobName, JobSpec, Shape};

use crate::{
    failure::{Exit, Failure, Outcome},
    terminal::{GOOD, Text, say, say_json, words::counted},
};

const SERVICE_TEMPLATE: &str = include_str!("templates/service.toml");
const BATCH_TEMPLATE: &str = include_str!("templates/batch.toml");
/// How much of a long line is shown on each side of a fault.
const CONTEXT_CHARS: usize = 70;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Write a commented job file, NAME.toml, to start from
    Init {
        /// The job's name
        #[arg(default_value = "hello")]
        name: JobName,
        /// A batch job in place of a service
        #[arg(long)]
        batch: bool,
    },
    /// Check job files without a cluster
    Validate {
        /// Job files, or - for standard input
        #[arg(required = true)]
        files: Vec<PathBuf>,
        /// Print each job as it is understood, with its defaults filled in
        #[arg(long)]
        json: bool,
    },
    /// Print the JSON Schema of job files, for editors
    Schema,
}

pub fn run(command: Command) -> Outcome {
    match command {
        Command::Init { name, batch } => init(&name, batch),
        Command::Validate { files, json } => validate(&files, json),
        Command::Schema => {
            say_json(&tailbound_jobfile::schema());
            Ok(())
        }
    }
}

fn init(name: &JobName, batch: bool) -> Outcome {
    let path = format!("{name}.toml");
    let template = if batch { BATCH_TEMPLATE } else { SERVICE_TEMPLATE };
    let text = template.replace("\"NAME\"", &format!("\"{name}\""));
    File::create_new(&path).and_then(|mut file| file.write_all(text.as_bytes())).map_err(
        |cause| {
            Failure::bad_input(format!(
                "cannot create {path}: {cause}; choose another name or folder"
            ))
        },
    )?;
    say(format!("Wrote {path}. Edit it, then run `tailbound apply {path}`."));
    Ok(())
}

fn validate(files: &[PathBuf], json: bool) -> Outcome {
    let mut failures = Vec::new();
    for file in files {
        match read_job(file) {
            Ok(spec) if json => say_json(&tailbound_jobfile::to_json(&spec)),
            Ok(spec) => say(Text::styled(GOOD, "ok").then(format!(
                " {}: {}",
                file.display(),
                describe(&spec)
            ))),
            Err(failure) => failures.push(failure),
        }
    }
    let merged = failures.into_iter().reduce(|mut first, next| {
        first.error.message += &format!("\n\n{}", next.error.message);
        first
    });
    merged.map_or(Ok(()), Err)
}

fn describe(spec: &JobSpec) -> String {
    let noun = if matches!(spec.shape, Shape::Batch { .. }) { "task" } else { "replica" };
    let kind =
        spec.template.promise.as_ref().map_or(spec.template.class.to_string(), ToString::to_string);
    format!("{}, {} of {}, {kind}", spec.name, counted(spec.shape.count(), noun), spec.size())
}

/// Reads a job from a file, or from standard input for `-`.
pub fn read_job(path: &Path) -> Outcome<JobSpec> {
    let name = if path == "-" { "standard input".into() } else { path.to_string_lossy() };
    let bytes = read_bounded(path)
        .map_err(|cause| Failure::bad_input(format!("cannot read {name}: {cause}")))?;
    tailbound_jobfile::parse(bytes).map_err(|error| {
        let excerpt = error.location.as_deref().map(excerpt).unwrap_or_default();
        let mut failure =
            Failure::new(Exit::BadInput, "invalid_job", format!("{name}: {error}{excerpt}"));
        failure.error.field = Some(error.field).filter(|field| !field.is_empty());
        failure
    })
}

/// One byte over the limit is enough for the reader to refuse it.
fn read_bounded(path: &Path) -> io::Result<Vec<u8>> {
    let source: Box<dyn Read> =
        if path == "-" { Box::new(io::stdin()) } else { Box::new(File::open(path)?) };
    let mut bytes = Vec::new();
    source.take(MAX_FILE_BYTES as u64 + 1).read_to_end(&mut bytes)?;
    Ok(bytes)
}

/// The line at fault, underlined.
fn excerpt(location: &Location) -> String {
    let skipped = (location.column - 1).saturating_sub(CONTEXT_CHARS);
    let shown = location.text.chars().skip(skipped).take(2 * CONTEXT_CHARS);
    let line: String =
        shown.map(|character| if character.is_control() { ' ' } else { character }).collect();
    let indent = " ".repeat(location.column - 1 - skipped);
    let marks = "^".repeat(location.width.min(CONTEXT_CHARS));
    format!("\n{:>5} | {line}\n      | {indent}{marks}", location.line)
}
