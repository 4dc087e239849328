//! The programs that a cell runs, and the jobs that name them. Every policy runs the same jobs.

use std::{
    collections::BTreeMap,
    env,
    fs::{self, Permissions},
    net::{IpAddr, SocketAddr},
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

use crate::{
    jobs::Job,
    scenario::Service,
    trial::{Machines, Role, Run},
};

macro_rules! files {
    ($($name:literal)*) => { &[$(($name, include_str!(concat!("../programs/", $name)))),*] };
}

const FILES: &[(&str, &str)] = files!(
    "prepare.sh" "task.sh" "compile.sh" "compress.sh" "sort.sh" "matrix.sh" "matrix.py" "dbload.sh"
    "backup.sh" "pack.sh" "index.sh" "index.js" "unpack.sh" "shop.sh" "shop.js" "postgres.sh"
    "redis.sh" "flask.sh" "apps.py" "nginx.sh" "search.sh"
);
/// PostgreSQL will not run as root.
const NOBODY: u32 = 65534;
/// Hosts without a pinned service have this label, and front ends require it.
pub(crate) const FRONT_LABEL: &str = "front";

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

    pub fn service(
        &self,
        run: &Run,
        machines: &Machines,
        service: &Service,
        block: usize,
    ) -> Result<JobSpec> {
        let first = run.hosts_of(block).start;
        let mut words = service.program.split_whitespace().map(str::to_owned);
        let script = self.script(&words.next().unwrap_or_default());
        let mut env = self.environment();
        for (need, pin) in service.needs.iter().flat_map(|it| Some((it, run.scenario.pin(it)?))) {
            let address = SocketAddr::new(machines.hosts[first + pin.host], pin.port);
            env.insert(need.to_uppercase(), address.to_string());
        }
        let mut job = json!({
            "name": service.job_name(block),
            "command": Vec::from_iter([script].into_iter().chain(words)),
            "replicas": service.replicas,
            "cpu": service.cpu,
            "env": env,
        });
        if let Some(traffic) = &service.traffic {
            job["promise"] = json!(traffic.promise);
            job["max_replicas"] = json!(service.max_replicas.unwrap_or(service.replicas));
            job["ready"] = json!({ "http": "/ready" });
        } else {
            job["class"] = json!("reserved");
        }
        if let Some(pin) = service.pinned {
            job["require"] = json!({ "host": Role::Host(first + pin.host).to_string() });
            job["ports"] = json!({ "main": pin.port });
            job["ready"] = json!({ "tcp": true, "port": "main" });
        } else if !service.needs.is_empty() {
            job["require"] = json!({ FRONT_LABEL: "yes" });
        }
        parse(&job)
    }

    pub fn batch(&self, run: &Run, job: &Job) -> Result<JobSpec> {
        let command = [self.script(&run.scenario.kinds[job.kind].name), job.units.to_string()];
        let mut fields = json!({ "name": job.name, "command": command, "tasks": job.tasks, "env": self.environment() });
        if let Some(host) = job.host {
            fields["require"] = json!({ "host": Role::Host(host).to_string() });
        }
        parse(&fields)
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
