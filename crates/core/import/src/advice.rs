//! What to say of the fields that have no counterpart and often matter.

use crate::Weight::{self, Fix, LeftOut};

#[rustfmt::skip]
const ADVICE: &[(&[&str], Weight, &str)] = &[
    (&["user", "group_add", "securityContext"], LeftOut, "a container runs as its job's own user, with no capabilities"),
    (&["privileged", "cap_add", "devices", "sysctls", "hostPID", "pid", "gpus"], Fix, "a container gets no privileges, devices or namespaces of the host"),
    (&["working_dir", "workingDir"], Fix, "the command starts in the image's WORKDIR; begin it with cd"),
    (&["network_mode"], Fix, "every container is on its host's network"),
    (&["volumes_from"], Fix, "jobs cannot share volumes"),
    (&["include"], Fix, "merge the files first: docker compose config | tailbound import -"),
    (&["extra_hosts", "hostAliases", "dns", "dnsConfig"], LeftOut, "a container uses its host's /etc/hosts and resolver"),
    (&["imagePullSecrets"], Fix, "run podman login as root on each host"),
    (&["affinity", "tolerations", "constraints"], LeftOut, "choose hosts with `require` and `spread`"),
    (&["serviceAccountName", "serviceAccount"], LeftOut, "there is no Kubernetes API to call"),
    (&["lifecycle", "post_start", "pre_stop"], LeftOut, "there are no hooks; a replica is withdrawn some seconds before it gets SIGTERM"),
    (&["stop_signal"], LeftOut, "a container gets its image's STOPSIGNAL"),
    (&["concurrencyPolicy"], LeftOut, "a run starts only once the last has ended"),
    (&["completionMode"], Fix, "a task finds its index in TAILBOUND_TASK_INDEX"),
    (&["namespace"], LeftOut, "a job goes to your token's team, unless you add `team`"),
];

/// For the unread field at `path`.
pub(crate) fn on(path: &str) -> (Weight, &'static str) {
    let key = path.rsplit('.').next().unwrap_or_default();
    let found = ADVICE.iter().find(|(keys, ..)| keys.contains(&key));
    found.map_or((LeftOut, ""), |(_, weight, text)| (*weight, text))
}
