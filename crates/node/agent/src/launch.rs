//! What a task's process looks like: its command, its environment and its user.

use std::{
    fs, io,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
};

use tailbound_isolation::TaskKey;
use tailbound_jobfile::{address_parts, port_variable, secret_variable, volume_variable};
use tailbound_lifecycle::{Exit, Ports};
use tailbound_model::{HostName, Secret, TaskId};
use tailbound_wire::{TaskAssignment, UserNumber};

use crate::{
    container,
    delivery::Delivery,
    folder::Folder,
    keeper::Launch,
    ports::{Answered, Exhausted, PortRange, Taken},
};

pub const PATH: &str = "/usr/local/sbin:/usr/local/bin:/usr/sbin:/usr/bin:/sbin:/bin";

/// Jobs get their user ids from a block that systemd's allocation leaves unused, below 2^31.
const FIRST_USER: u32 = 0x7000_0000;
const USERS: u32 = UserNumber::COUNT;

/// What all launches on a host have in common.
#[derive(Clone)]
pub struct Launcher {
    pub host: HostName,
    pub address: String,
    /// Whether each job gets its own user.
    pub separate_users: bool,
    /// Whether each bare task gets its own shared memory, and a name for its user.
    pub namespaces: bool,
    /// Whether it also sees only its own job's processes.
    pub hides_processes: bool,
    /// Where tasks' ports come from.
    pub ports: PortRange,
}

pub fn is_jobs_user(user: u32) -> bool {
    (FIRST_USER..FIRST_USER + USERS).contains(&user)
}

/// The name of a task's group.
pub fn key(task: TaskId, assignment: &TaskAssignment) -> TaskKey {
    TaskKey { task, job: assignment.job, committed: assignment.template.class.is_committed() }
}

/// What becomes of a launch that could not be readied.
pub fn failure(error: &anyhow::Error) -> Exit {
    use libc::{EAGAIN, EDQUOT, EIO, EMFILE, ENFILE, ENOMEM, ENOSPC, EROFS};
    let code = os_error(error);
    let is_lacking =
        matches!(code, Some(ENOSPC | EDQUOT | EIO | EROFS | EMFILE | ENFILE | ENOMEM | EAGAIN));
    let is_hindered =
        is_lacking || error.is::<Exhausted>() || error.is::<Taken>() || error.is::<Answered>();
    let exit = if is_hindered { Exit::Hindered } else { Exit::NotStarted };
    exit(format!("cannot start: {error:#}"))
}

/// The system's error number behind `error`, if there is one.
pub fn os_error(error: &anyhow::Error) -> Option<i32> {
    error.chain().find_map(|cause| match cause.downcast_ref::<tailbound_isolation::Error>() {
        Some(refusal) => refusal.os_error(),
        None => cause.downcast_ref::<io::Error>()?.raw_os_error(),
    })
}

/// Whether this process may take on the jobs' user ids: root may, unless it is root only of a user
/// namespace that lacks them.
pub fn can_separate_users() -> bool {
    let covers = |line: &str| {
        let fields: Vec<u64> = line.split_whitespace().filter_map(|n| n.parse().ok()).collect();
        matches!(fields[..], [first, _, count]
            if first <= FIRST_USER.into() && first + count >= (FIRST_USER + USERS).into())
    };
    rustix::process::geteuid().is_root()
        && fs::read_to_string("/proc/self/uid_map").map_or(true, |map| map.lines().any(covers))
}

/// This program's path, unless an upgrade has removed or replaced the file.
pub fn own_program() -> Option<PathBuf> {
    std::env::current_exe().ok().filter(|path| is_own_program(path))
}

fn is_own_program(path: &Path) -> bool {
    let file = |path: &Path| fs::metadata(path).ok().map(|file| (file.dev(), file.ino()));
    path.is_absolute() && file(path).is_some_and(|f| Some(f) == file(Path::new("/proc/self/exe")))
}

impl Launcher {
    /// It is the same on every host.
    pub fn user(&self, task: &TaskAssignment) -> Option<u32> {
        let UserNumber(number) =
            task.user.unwrap_or_else(|| UserNumber::usual(task.job_name.as_str()));
        self.separate_users.then_some(FIRST_USER + (number % u64::from(USERS)) as u32)
    }

    /// `tracing` holds the `OTEL_*` variables, with the job's own settings already weighed.
    pub fn launch(
        &self,
        (task, attempt): (TaskId, u32),
        assignment: &TaskAssignment,
        (ports, addresses): (&Ports, &[(String, String)]),
        (folder, volumes): (&Folder, &[(String, PathBuf)]),
        tracing: Vec<(String, String)>,
    ) -> Launch {
        let template = &assignment.template;
        let mut given = port_variables(ports);
        given.extend_from_slice(addresses);
        given.extend(
            volumes.iter().map(|(name, path)| (volume_variable(name), path.display().to_string())),
        );
        // These are filled in, but are no variables of the task. No secret goes into a file on disk.
        let mut in_files = given.clone();
        let mut in_words = Vec::new();
        if template.dotted_variables {
            in_files.extend(addresses.iter().flat_map(|(name, it)| address_parts(name, it)));
            let secrets = assignment.secrets.iter();
            in_words.extend(secrets.map(|(name, it)| (secret_variable(name), it.expose().into())));
        }
        let fill = |text: &str| expand(&expand(text, &in_files), &in_words);
        let work = folder.work(task).display().to_string();
        // An image brings its own `PATH` and `LANG`, and has a `/tmp` of its own.
        let defaults: &[(&str, &str)] = match template.image {
            Some(_) => &[("HOME", container::WORK)],
            None => &[("PATH", PATH), ("HOME", &work), ("TMPDIR", &work), ("LANG", "C.UTF-8")],
        };
        let facts = [
            ("USER", assignment.job_name.name().to_owned()),
            ("TAILBOUND_TEAM", assignment.job_name.team().to_owned()),
            ("TAILBOUND_JOB", assignment.job_name.to_string()),
            ("TAILBOUND_HOST", self.host.to_string()),
            ("TAILBOUND_HOST_ADDRESS", self.address.clone()),
            ("TAILBOUND_TASK_ID", task.to_string()),
            ("TAILBOUND_TASK_INDEX", assignment.index.to_string()),
            ("TAILBOUND_TASK_COUNT", assignment.count.to_string()),
            // A task that was set aside reserves nothing, and must not size a pool to no threads.
            ("TAILBOUND_CPU", assignment.cpu.cores().max(0.001).to_string()),
        ];
        let owned = |(name, value): &(&str, &str)| (name.to_string(), value.to_string());
        // The `OTEL_*` variables have been weighed against the secrets too.
        let mut secrets = assignment.secrets.clone();
        secrets.retain(|name, _| tracing.iter().all(|(set, _)| set != name));
        let settings = template.env.clone().into_iter().chain(tracing);
        // Later entries win.
        let plain = (defaults.iter().map(owned))
            .chain(facts.map(|(name, value)| (name.into(), value)))
            .chain(
                assignment.batch.then(|| ("TAILBOUND_RUN_ID".into(), assignment.run.to_string())),
            )
            .chain(settings.map(|(name, value)| (name, fill(&value))))
            .chain(given.clone());
        let plain = plain.map(|(name, value)| (name, Secret::new(value)));
        let environment = plain.chain(secrets).collect();

        let mut command: Vec<String> = template.command.iter().map(|word| fill(word)).collect();
        if let (Some(program), Some(own)) = (command.first_mut(), own_program())
            && program == "tailbound"
            && template.image.is_none()
        {
            *program = own.display().to_string();
        }
        Launch {
            key: key(task, assignment),
            attempt,
            own_program: command.first().is_some_and(|program| is_own_program(Path::new(program))),
            command,
            environment,
            user: self.user(assignment),
            job_name: assignment.job_name.clone(),
            namespaces: self.namespaces,
            hides_processes: self.hides_processes,
            container: None,
            delivery: Delivery::new((folder, task), template, |text| expand(text, &in_files)),
            is_held: false,
            secrets: crate::logs::with_quoted(assignment.secrets.values()),
        }
    }
}

fn port_variables(ports: &Ports) -> Vec<(String, String)> {
    let named = ports.named.iter().map(|(name, port)| (port_variable(name), port.to_string()));
    named.chain([("PORT".into(), ports.main.to_string())]).collect()
}

/// Replaces `${PORT}` and the like. Any other `${...}` is left for the program to interpret.
fn expand(text: &str, given: &[(String, String)]) -> String {
    let replace = |text: String, (name, value): &(String, String)| {
        text.replace(&format!("${{{name}}}"), value)
    };
    given.iter().fold(text.into(), replace)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_port_variables_expand() {
        let ports = port_variables(&Ports { main: 1, named: [("admin-ui".into(), 2)].into() });
        assert_eq!(
            expand("${PORT}:${PORT_ADMIN_UI} $PORT ${HOME} ${PORT_X} $(id)", &ports),
            "1:2 $PORT ${HOME} ${PORT_X} $(id)"
        );
    }
}
