//! The programs that a cell runs, and the jobs that name them. Every policy runs the same jobs.

use std::{
    collections::BTreeMap,
    env,
    fs::{self, Permissions},
    net::IpAddr,
    os::unix::{
        fs::{PermissionsExt, chown, symlink},
        process::CommandExt,
    },
    path::{Path, PathBuf},
    process::{Command, Stdio},
};

use anyhow::{Context, Result, ensure};
use serde_json::{Value, json};
use tailbound_model::JobSpec;

use crate::{jobs::Job, trial::Run};

macro_rules! files {
    ($($name:literal)*) => { &[$(($name, include_str!(concat!("../programs/", $name)))),*] };
}

const FILES: &[(&str, &str)] = files!(
    "prepare.sh" "task.sh" "compile.sh" "compress.sh" "sort.sh" "matrix.sh" "matrix.py" "dbload.sh"
    "backup.sh" "pack.sh" "index.sh" "index.js" "unpack.sh" "shop.sh" "shop.js" "postgres.sh"
    "redis.sh" "flask.sh" "apps.py" "nginx.sh" "search.sh" "web.sh" "web.js" "api.sh" "api.py"
    "gzip.sh" "fill.sh" "go.sh" "java.sh" "memcached.sh" "sessions.sh" "sessions.py" "encrypt.sh"
    "bzip.sh" "words.sh" "javac.sh" "snapshot.sh"
);
/// PostgreSQL will not run as root.
const NOBODY: u32 = 65534;

pub(crate) fn exists(program: &str) -> bool {
    FILES.iter().any(|(name, _)| name.strip_suffix(".sh") == Some(program))
}

/// Both folders are the same on every machine, and open to every user.
#[derive(Clone, Debug)]
pub(crate) struct Programs {
    pub scratch: PathBuf,
    pub kit: PathBuf,
}

impl Programs {
    /// Writes the programs out, and makes their inputs unless an earlier run did.
    pub fn install(&self) -> Result<()> {
        let folder = self.scratch.join("programs");
        fs::create_dir_all(&folder)?;
        // Several hosts may share one machine's folder.
        let lock = fs::File::open(&folder)?;
        lock.lock()?;
        for (name, text) in FILES {
            if fs::read(folder.join(name)).ok().as_deref() != Some(text.as_bytes()) {
                fs::write(folder.join(name), text)?;
                fs::set_permissions(folder.join(name), Permissions::from_mode(0o755))?;
            }
        }
        let _ = fs::remove_file(folder.join("tailbound"));
        symlink(env::current_exe()?, folder.join("tailbound"))?;

        let inputs = self.scratch.join("inputs");
        if !inputs.exists() {
            let (mut prepare, made) = self.command(&[self.script("prepare")])?;
            let status = prepare.envs(self.environment()).status().context("running prepare.sh")?;
            ensure!(status.success(), "making the inputs failed ({status})");
            fs::rename(made.keep(), inputs)?;
        }
        Ok(())
    }

    /// A command for an unprivileged user, and its working folder.
    pub fn command(&self, words: &[String]) -> Result<(Command, tempfile::TempDir)> {
        let folder = tempfile::tempdir_in(&self.scratch)?;
        chown(&folder, Some(NOBODY), Some(NOBODY))?;
        let mut command = Command::new("setpriv");
        command.args([format!("--reuid={NOBODY}"), format!("--regid={NOBODY}")]);
        command.arg("--clear-groups").args(words).current_dir(&folder).env_clear();
        command.env("HOME", folder.path()).env("TMPDIR", folder.path());
        command.stdin(Stdio::null()).stdout(Stdio::null());
        // SAFETY: this is one system call, which neither allocates nor locks.
        unsafe { command.pre_exec(|| tailbound_workloads::set_huge_pages(true)) };
        Ok((command, folder))
    }

    /// The command that runs one task of a batch job, with what Tailbound would tell it.
    pub fn task(
        &self,
        spec: &JobSpec,
        index: usize,
        host: IpAddr,
    ) -> Result<(Command, tempfile::TempDir)> {
        let (mut command, folder) = self.command(&spec.template.command)?;
        command.envs(&spec.template.env).env("TAILBOUND_JOB", spec.name.as_str());
        command.env("TAILBOUND_TASK_INDEX", index.to_string());
        command.env("TAILBOUND_HOST_ADDRESS", host.to_string());
        Ok((command, folder))
    }

    /// The job file that a user would write for the service at this place in the scenario.
    pub fn service(&self, run: &Run, index: usize, block: usize) -> Result<JobSpec> {
        let service = &run.scenario.services[index];
        let mut words = service.program.split_whitespace().map(str::to_owned);
        let script = self.script(&words.next().unwrap_or_default());
        let (mut env, mut calls) = (self.environment(), Vec::new());
        for (_, callee) in run.scenario.callees(service) {
            let variable = callee.job_name(block).to_uppercase().replace(['-', '.'], "_");
            env.insert(callee.name.to_uppercase(), format!("${{ADDRESS_{variable}}}"));
            calls.push(callee.job_name(block));
        }
        let mut job = json!({
            "name": service.job_name(block),
            "command": Vec::from_iter([script].into_iter().chain(words)),
            "replicas": service.replicas,
            "cpu": service.cpu,
            "env": env,
            "calls": calls,
            "ready": if service.tcp { json!({ "tcp": true }) } else { json!({ "http": "/ready" }) },
        });
        if let Some(traffic) = &service.traffic {
            let micros = run.target(index, run.slack()).latency.as_micros();
            job["promise"] = json!(format!("p99 under {micros} us at {} rps", traffic.rate));
            job["max_replicas"] = json!(service.most_replicas());
            if run.callers() > 0 {
                job["expose"] = json!({ "host": service.host_name(block) });
            }
        } else {
            job["class"] = json!("reserved");
        }
        if service.idempotent {
            job["idempotent"] = json!(["GET /*"]);
        }
        if service.volume {
            job["volumes"] = json!(["data"]);
        }
        parse(&job)
    }

    pub fn batch(&self, run: &Run, job: &Job) -> Result<JobSpec> {
        let command = [self.script(&run.scenario.kinds[job.kind].name), job.units.to_string()];
        let env = self.environment();
        parse(&json!({ "name": job.name, "command": command, "tasks": job.tasks, "env": env }))
    }

    fn script(&self, name: &str) -> String {
        format!("{}/programs/{name}.sh", self.scratch.display())
    }

    fn environment(&self) -> BTreeMap<String, String> {
        let kit = Path::display(&self.kit);
        let system = "/usr/bin:/usr/sbin:/bin:/usr/lib/postgresql/15/bin";
        let variables = [
            ("PATH", format!("{kit}/bin:{kit}/python/bin:{system}")),
            ("PYTHONPATH", format!("{kit}/python")),
            ("NODE_PATH", format!("{kit}/node_modules")),
            ("CLASSPATH", format!("{kit}/java")),
            ("OTEL_METRICS_EXPORTER", "none".into()),
            ("OTEL_LOGS_EXPORTER", "none".into()),
            // The default detectors would ask cloud providers' metadata addresses.
            ("OTEL_NODE_RESOURCE_DETECTORS", "env".into()),
            ("OTEL_NODE_ENABLED_INSTRUMENTATIONS", "http,pg,ioredis".into()),
        ];
        variables.map(|(name, value)| (name.to_owned(), value)).into()
    }
}

fn parse(fields: &Value) -> Result<JobSpec> {
    Ok(tailbound_jobfile::from_json(fields.to_string().as_bytes(), None)?)
}

#[test]
fn a_promise_is_a_multiple_of_the_services_own_tail() {
    let mut run = crate::jobs::tests::run("tailbound@1.5", crate::trial::Load::Backlog);
    let (shop, _) = run.scenario.promised().next().unwrap();
    run.calibration.own_p99_us = vec![2000; run.scenario.services.len()];
    let programs = Programs { scratch: "/scratch".into(), kit: "/kit".into() };
    let target = |run: &Run| {
        let promise = programs.service(run, shop, 0).unwrap().template.promise.clone();
        promise.unwrap().targets[0].latency.as_micros()
    };
    assert_eq!(target(&run), 3000);
    run.scenario.services[shop].traffic.as_mut().unwrap().looser = 4.0;
    assert_eq!(target(&run), 12_000);
}
