//! Runs a task in an OCI image.
//!
//! podman pulls the image and mounts a writable copy. It runs outside the task's group, because it
//! takes machine-wide locks that a frozen task must never hold. The keeper then starts [`init`] inside
//! the group like any other command, with the cgroup file systems read-only, so the container stays
//! in that group and is measured, throttled and killed with no special case.

mod bundle;
mod confine;
pub mod init;
mod mounts;
mod pull;
mod removal;
mod signal;
mod store;

use std::{
    collections::BTreeMap,
    ffi::OsStr,
    fs,
    io::ErrorKind,
    os::unix::process::CommandExt,
    path::{Path, PathBuf},
    process::{Command, Output, Stdio},
    time::Duration,
};

use anyhow::{Context, anyhow, ensure};
pub use bundle::WORK;
pub use removal::{remove, remove_all, remove_strays};
use rustix::termios::Winsize;
use serde::Deserialize;
pub use signal::target as stop_signal;
use tailbound_model::{Secret, TaskId};

use crate::{folder::Folder, keeper::Launch, launch::PATH, tree};

/// A pull that takes longer has hung.
const PULL_LIMIT: Duration = Duration::from_secs(15 * 60);

/// In the bundle: a link to where the container's changes to its image are kept.
const LAYER: &str = "layer";
/// In the bundle: what runc is to run, and how.
const SPEC: &str = "config.json";

/// With these prefixes podman would read a file on the host, as root.
const LOCAL_TRANSPORTS: [&str; 8] = [
    "containers-storage:",
    "dir:",
    "docker-archive:",
    "docker-daemon:",
    "oci-archive:",
    "oci:",
    "sif:",
    "tarball:",
];

/// The part of `podman inspect` that matters here.
#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Inspection {
    id: String,
    config: ImageConfig,
    history: Option<Vec<Step>>,
}

/// One instruction of the image's build.
#[derive(Deserialize)]
struct Step {
    created_by: Option<String>,
}

impl Inspection {
    /// Some builders write `/` as the folder unasked, so that counts only if a step set it.
    fn into_config(mut self) -> ImageConfig {
        let steps = self.history.iter().flatten().filter_map(|step| step.created_by.as_deref());
        // All builders but BuildKit put a shell and this mark before an instruction.
        let steps = steps.map(|step| step.split_once("#(nop)").map_or(step, |(_, rest)| rest));
        let mut instructions = steps.filter_map(|step| step.split_whitespace().next());
        let is_set = instructions.any(|it| it.eq_ignore_ascii_case("WORKDIR"));
        self.config.working_dir.take_if(|dir| dir.len() < 2 && !(dir == "/" && is_set));
        self.config
    }
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct ImageConfig {
    env: Option<Vec<String>>,
    entrypoint: Option<Vec<String>>,
    cmd: Option<Vec<String>>,
    working_dir: Option<String>,
    stop_signal: Option<String>,
}

/// What a task runs in.
pub struct Image {
    pub name: String,
    /// The host's folders that it sees, at the same paths.
    pub mounts: Vec<PathBuf>,
    /// For its `args` and `mounts`.
    pub template: std::sync::Arc<tailbound_model::Template>,
    /// The path of each volume.
    pub volumes: Vec<(String, PathBuf)>,
    /// How long its command may run.
    pub timeout: Option<std::time::Duration>,
    /// Gives the task's launch again, with the `OTEL_*` variables weighed against these of the image too.
    pub launch_over: Box<dyn Fn(&Variables) -> Launch>,
}

type Variables = BTreeMap<String, String>;

/// Readies a fresh copy of `image`, and turns `launch` into the command that runs it there.
pub async fn prepare(folder: &Folder, image: &Image, launch: Launch) -> anyhow::Result<Launch> {
    let Image { name: image, mounts, template, volumes, timeout, launch_over } = image;
    let user = launch.user.context("containers need an agent that runs as root")?;
    ensure!(
        !LOCAL_TRANSPORTS.iter().any(|prefix| image.starts_with(prefix)),
        "`image` must name an image in a registry or in the host's podman store, not a file"
    );
    let has_runc = std::env::split_paths(PATH).any(|folder| folder.join("runc").exists());
    ensure!(has_runc, "runc is not installed on this host");
    let task = launch.key.task;
    let name = name(folder, task);
    fs::write(folder.uses_podman(), "")?;
    fs::create_dir_all(folder.containers())?;
    fs::write(folder.container(task), "")?;
    let found = store::find_or_pull(image, &name, launch.key.committed);
    let found = tokio::time::timeout(PULL_LIMIT, found).await;
    let found =
        found.context("the pull timed out")?.with_context(|| format!("cannot get {image}"))?;
    let bundle = folder.bundle(task);
    tree::remove(&bundle)?;
    fs::create_dir(&bundle)?;
    let (root, layer) = store::mount_copy(&found.id, &name, &bundle.join("podman")).await?;
    let config = found.into_config();

    // What the task's own variables override stays out, even if they then come out otherwise.
    let inherited = config.env.iter().flatten().filter_map(|entry| entry.split_once('='));
    let inherited = inherited.filter(|(name, _)| !launch.environment.contains_key(*name));
    let inherited: Variables = inherited.map(|(name, value)| (name.into(), value.into())).collect();
    let mut launch = launch_over(&inherited);
    for (name, value) in inherited {
        launch.environment.entry(name).or_insert(Secret::new(value));
    }

    signal::remember(&bundle, config.stop_signal.as_deref())?;
    init::remember_timeout(&bundle, *timeout)?;
    bundle::write_accounts(&bundle, &root, &launch, user)?;
    if template.args {
        launch.command.splice(..0, config.entrypoint.clone().into_iter().flatten());
    }
    let chosen = mounts::sources(&bundle, template, volumes, &launch.delivery)?;
    let seen = (&*folder.work(task), &mounts[..], &chosen[..]);
    let spec = bundle::spec(&bundle, &root, config, &launch, user, seen)?;
    std::os::unix::fs::symlink(layer, bundle.join(LAYER))?;
    fs::write(bundle.join(SPEC), spec.to_string())?;
    let command = init::COMMAND.map(String::from).into_iter();
    let command = command.chain([bundle.display().to_string(), name]);
    Ok(Launch {
        command: command.collect(),
        own_program: false,
        container: Some(root.into()),
        environment: [("PATH".into(), Secret::new(PATH))].into(),
        ..launch
    })
}

fn runc(bundle: &Path) -> Command {
    let mut runc = Command::new("runc");
    // Being rootless makes it carry on when it may not create cgroups.
    runc.env("PATH", PATH).arg("--rootless=true").arg("--root").arg(bundle.join("state"));
    // SAFETY: it takes no lock.
    unsafe { runc.pre_exec(confine::refuse_hidden_families) };
    runc
}

/// Runs `words` in the task's container, confined as its command is. The caller must have entered the
/// namespaces of its [`init`], and deletes the two files afterwards. A `terminal` is the kind and the
/// size of standard input. Without one, runc exits once the command has started: only so does it hand
/// over the caller's own streams, in place of pipes that it copies and closes.
pub fn exec_command(
    (folder, task): (&Folder, TaskId),
    (pid_file, process_file): (&Path, &Path),
    terminal: Option<(&str, Winsize)>,
    words: &[String],
) -> anyhow::Result<Command> {
    let bundle = folder.bundle(task);
    let spec = serde_json::from_slice(&fs::read(bundle.join(SPEC))?)?;
    fs::write(process_file, bundle::another_process(spec, words, terminal)?.to_string())?;
    let mut runc = runc(&bundle);
    runc.args(["exec", "--pid-file"]).arg(pid_file).arg("--process").arg(process_file);
    runc.args(terminal.is_none().then_some("--detach")).arg(name(folder, task));
    Ok(runc)
}

/// The folder that holds what the task has written over its image, if it has one.
pub fn layer(folder: &Folder, task: TaskId) -> Option<PathBuf> {
    fs::read_link(folder.bundle(task).join(LAYER)).ok()
}

/// Whether something has deleted the task's copy of its image, as `podman system reset` does.
pub fn has_lost_files(folder: &Folder, task: TaskId) -> bool {
    layer(folder, task).is_some_and(|it| matches!(it.try_exists(), Ok(false)))
}

/// Why runc could not start the task's container, if it could not.
pub fn failure(folder: &Folder, task: TaskId) -> Option<String> {
    let log = fs::read_to_string(folder.bundle(task).join("runc.log")).ok()?;
    let entries =
        log.lines().filter_map(|line| serde_json::from_str::<serde_json::Value>(line).ok());
    let mut messages = entries.filter_map(|entry| entry["msg"].as_str().map(str::to_owned));
    messages.find_map(|message| Some(message.strip_prefix("runc run failed: ")?.to_owned()))
}

fn name(folder: &Folder, task: TaskId) -> String {
    format!("tailbound-{}-{task}", folder.key())
}

fn command(arguments: &[impl AsRef<OsStr>]) -> Command {
    let mut command = Command::new("podman");
    command.args(arguments).stdin(Stdio::null());
    command
}

async fn podman(arguments: &[&str]) -> anyhow::Result<String> {
    ask(command(arguments)).await
}

async fn ask(podman: Command) -> anyhow::Result<String> {
    answer(tokio::process::Command::from(podman).kill_on_drop(true).output().await)
}

fn answer(output: std::io::Result<Output>) -> anyhow::Result<String> {
    let output = output.map_err(|error| match error.kind() {
        ErrorKind::NotFound => anyhow!("podman is not installed on this host"),
        _ => anyhow!("cannot run podman: {error}"),
    })?;
    let said = String::from_utf8_lossy(&output.stderr);
    let last = said.lines().rfind(|line| line.starts_with("Error")).unwrap_or(said.trim());
    ensure!(output.status.success(), "{}", last.trim_start_matches("Error: "));
    Ok(String::from_utf8_lossy(&output.stdout).trim().to_owned())
}
