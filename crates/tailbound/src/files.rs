//! The commands for job files, which need no cluster.

use std::{fs::File, io::Write};

use tailbound_model::{JobSpec, Name, Shape};

use crate::{
    failure::{Failure, Outcome},
    job_set::{self, JobFile, JobSet},
    terminal::{GOOD, Text, say, say_json, words::counted},
};

const SERVICE_TEMPLATE: &str = include_str!("templates/service.toml");
const BATCH_TEMPLATE: &str = include_str!("templates/batch.toml");

#[derive(clap::Subcommand)]
pub enum Command {
    /// Write a commented job file, NAME.toml, to start from
    Init {
        /// The job's name
        #[arg(default_value = "hello")]
        name: Name,
        /// A batch job in place of a service
        #[arg(long)]
        batch: bool,
    },
    /// Write job files from a Compose file or Kubernetes manifests
    Import(crate::import::Options),
    /// Check job files without a cluster
    Validate {
        #[command(flatten)]
        jobs: JobSet,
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
        Command::Import(options) => crate::import::run(options),
        Command::Validate { jobs, json } => validate(&jobs, json),
        Command::Schema => {
            say_json(&tailbound_jobfile::schema());
            Ok(())
        }
    }
}

fn init(name: &Name, batch: bool) -> Outcome {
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

fn validate(jobs: &JobSet, json: bool) -> Outcome {
    let (jobs, mut failures) = jobs.read_each()?;
    for JobFile { path, spec, .. } in &jobs {
        match json {
            true => say_json(&tailbound_jobfile::to_json(spec)),
            false => say(Text::styled(GOOD, "ok").then(format!(
                " {}: {}",
                path.display(),
                describe(spec)
            ))),
        }
    }
    failures.extend(job_set::check_cycles(&jobs).err());
    Failure::of_all(failures)
}

fn describe(spec: &JobSpec) -> String {
    let noun = if matches!(spec.shape, Shape::Batch { .. }) { "task" } else { "replica" };
    let kind =
        spec.template.promise.as_ref().map_or(spec.template.class.to_string(), ToString::to_string);
    let each = if spec.template.every_host { " on every host" } else { "" };
    format!("{}, {} of {}{each}, {kind}", spec.name, counted(spec.shape.count(), noun), spec.size())
}
