//! Gets images, and copies of them, from the host's podman store.

use std::{fs, path::Path};

use serde_json::json;

use super::{Inspection, ask, command, podman, pull::pull};
use crate::tree;

/// For the task whose container has this `name`.
pub async fn find_or_pull(image: &str, name: &str, committed: bool) -> anyhow::Result<Inspection> {
    let image = image.strip_prefix("docker://").unwrap_or(image);
    let inspect = async |image| podman(&["image", "inspect", "--", image]).await;
    let found = match inspect(image).await {
        Ok(found) => found,
        Err(_) => {
            pull(image, name, committed).await?;
            inspect(image).await?
        }
    };
    let [found]: [Inspection; 1] = serde_json::from_str(&found)?;
    Ok(found)
}

/// Mounts a fresh copy of an image under this `name`. Returns its root, and where its changes are kept.
///
/// podman never sees it run, and would remove it as unused. So it is made with a database in `scratch` that
/// is then thrown away. To the host's podman it is another program's container, which that removes only by
/// name, and whose image it keeps.
pub async fn mount_copy(
    image: &str,
    name: &str,
    scratch: &Path,
) -> anyhow::Result<(String, String)> {
    podman(&["rm", "--force", "--ignore", name]).await?;
    let (settings, folder) = (scratch.join("containers.conf"), |name| json!(scratch.join(name)));
    fs::create_dir(scratch)?;
    let text = format!(
        "[engine]\nstatic_dir = {}\ntmp_dir = {}\nlock_type = 'file'\nevents_logger = 'none'\n\
         cgroup_manager = 'cgroupfs'\n",
        folder("state"),
        folder("run")
    );
    fs::write(&settings, text)?;
    let apart = |arguments: &[&str]| {
        let mut podman = command(arguments);
        podman.env("CONTAINERS_CONF", &settings).env_remove("CONTAINERS_CONF_OVERRIDE");
        ask(podman)
    };
    // podman refuses to create a container that has no command.
    let unused = ["--entrypoint=unused", "--network=host", "--image-volume=ignore"];
    apart(&[&["create", "--pull=never", "--name", name], &unused[..], &[image]].concat()).await?;
    let root = apart(&["mount", name]).await?;
    let format = "--format={{index .GraphDriver.Data `UpperDir`}}";
    let layer = apart(&["container", "inspect", format, name]).await?;
    tree::remove(scratch)?;
    // A storage driver with no layers makes a whole copy.
    Ok((root.clone(), if layer.is_empty() { root } else { layer }))
}
