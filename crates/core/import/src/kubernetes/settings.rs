//! What a container is given: its variables and its mounts, from ConfigMaps, Secrets and claims.

use base64::{Engine, engine::general_purpose::STANDARD as BASE64};

use super::Objects;
use crate::{
    Weight::{Changed, Fix},
    job::{self, Application, Job, Mounted, pattern},
    tree::Node,
};

pub(super) struct Reader<'a> {
    pub objects: &'a Objects,
    pub owner: &'a Node<'a>,
    pub job: &'a mut Job,
    pub application: &'a mut Application,
}

/// Fills in `$(NAME)` from the job's variables so far.
pub(super) fn expand(job: &Job, text: &str) -> String {
    let fill = |found: &regex_lite::Captures| match found.get(1).map(|it| it.as_str()) {
        None => "$".to_owned(),
        Some("PORT") if job.env.contains_key("PORT") => crate::literals::HOSTS_PORT.into(),
        Some(name) if job.secrets.contains_key(name) => {
            format!("${{{}}}", tailbound_jobfile::secret_variable(name))
        }
        Some(name) => job.env.get(name).map_or(&found[0], String::as_str).to_owned(),
    };
    pattern(r"\$\$|\$\(([\w.-]+)\)").replace_all(text, fill).into_owned()
}

/// The keys of a ConfigMap or a Secret.
fn keys(store: &Node) -> Vec<String> {
    let tables =
        ["data", "binaryData", "stringData"].into_iter().flat_map(|it| store.key(it).entries());
    tables.map(|it| it.0.to_owned()).collect()
}

fn value(store: &Node, key: &str) -> Option<Vec<u8>> {
    let is_secret = store.key("kind").peek().as_deref() == Some("Secret");
    let (plain, encoded) = if is_secret { ("stringData", "data") } else { ("data", "binaryData") };
    store.key("type").pass();
    let decoded = || {
        store
            .key(encoded)
            .key(key)
            .parse(|it| BASE64.decode(String::from_iter(it.split_whitespace())).ok())
    };
    store.key(plain).key(key).text().map(Vec::from).or_else(decoded)
}

impl Reader<'_> {
    fn text(&self, kind: &str, name: &str, key: &str) -> Option<String> {
        String::from_utf8(value(&self.objects.find(kind, name, self.owner)?, key)?).ok()
    }

    /// The name of the secret for one key of a Secret, which may not be among the manifests.
    fn secret(&mut self, name: &str, key: &str) -> String {
        let value = self.text("Secret", name, key);
        self.application.secret(&format!("{name}-{key}"), value)
    }

    fn set(&mut self, node: &Node, variable: &str, (kind, name, key): (&str, &str, &str)) {
        let is_optional = node.key("optional").is(&["true"]);
        node.key("optional").pass();
        match (kind, self.text(kind, name, key)) {
            (_, None) if is_optional => node.remark(
                Changed,
                format!("{variable} is not set, since its optional {kind} was not found"),
            ),
            ("ConfigMap", None) => {
                node.remark(Fix, format!("{variable} is not set; import the ConfigMap {name} too"))
            }
            (_, Some(text)) if kind == "ConfigMap" || text.is_empty() => {
                self.job.set_variable(variable, text)
            }
            _ => {
                let secret = self.secret(name, key);
                self.job.set_secret(variable, secret);
            }
        }
    }

    pub fn variables(&mut self, container: &Node) {
        for source in container.key("envFrom").items() {
            let prefix = source.key("prefix").text().unwrap_or_default();
            for (kind, node) in
                [("ConfigMap", source.key("configMapRef")), ("Secret", source.key("secretRef"))]
            {
                let Some(name) = node.key("name").text() else { continue };
                match self.objects.find(kind, &name, self.owner) {
                    Some(store) => keys(&store).iter().for_each(|key| {
                        self.set(&node, &format!("{prefix}{key}"), (kind, &name, key))
                    }),
                    None => node.note(
                        Fix,
                        format!("its variables are not set; import the {kind} {name} too"),
                    ),
                }
            }
        }
        for entry in container.key("env").items() {
            let Some(variable) = entry.key("name").text() else { continue };
            let from = entry.key("valueFrom");
            let stores =
                [("ConfigMap", from.key("configMapKeyRef")), ("Secret", from.key("secretKeyRef"))];
            if let Some((kind, node)) = stores.into_iter().find(|it| it.1.is_present()) {
                let [name, key] = ["name", "key"].map(|it| node.key(it).text().unwrap_or_default());
                self.set(&node, &variable, (kind, &name, &key));
            } else if from.is_present() {
                from.note(Fix, format!("{variable} is not set; a task has TAILBOUND_HOST, TAILBOUND_HOST_ADDRESS, TAILBOUND_TASK_ID and TAILBOUND_CPU"));
            } else {
                let value = expand(self.job, &entry.key("value").text().unwrap_or_default());
                self.job.set_variable(&variable, value);
            }
        }
    }

    pub fn mounts(&mut self, pod: &Node, container: &Node) {
        for mount in container.key("volumeMounts").items() {
            let [name, path, part] =
                ["name", "mountPath", "subPath"].map(|it| mount.key(it).text().unwrap_or_default());
            let is_it = |it: &Node| it.peek().as_deref() == Some(&name);
            let volume = pod.key("volumes").items().into_iter().find(|it| is_it(&it.key("name")));
            let templates = self.owner.at("spec.volumeClaimTemplates").items();
            let template = templates.into_iter().find(|it| is_it(&it.at("metadata.name")));
            let claim = template.map(|it| it.at("metadata.name"));
            let claim =
                claim.or(volume.as_ref().map(|it| it.at("persistentVolumeClaim.claimName")));
            volume.iter().for_each(|it| it.key("name").pass());
            if let Some(claim) = claim.and_then(|it| it.text()) {
                self.objects.find("PersistentVolumeClaim", &claim, self.owner);
                let is_taken = |name: &str| {
                    self.job
                        .mounts
                        .values()
                        .any(|it| matches!(it, Mounted::Volume(it) if it == name))
                };
                let volume = job::unique(&format!("{claim}-{part}"), 32, is_taken);
                self.job.mount(&mount, &path, Mounted::Volume(volume));
                mount.remark(
                    Changed,
                    "each replica gets a volume of its own, on its host, which starts empty",
                );
            } else if let Some(volume) = volume {
                self.mount_volume(&mount, &volume, (&path, &part));
            } else {
                mount.note(Fix, "it names no volume of the pod");
            }
        }
    }

    fn mount_volume(&mut self, mount: &Node, volume: &Node, (path, part): (&str, &str)) {
        let stores = [("ConfigMap", "configMap", "name"), ("Secret", "secret", "secretName")];
        let store = stores.into_iter().find_map(|(kind, key, name)| {
            Some((kind, volume.key(key), volume.key(key).key(name).text()?))
        });
        let Some((kind, source, name)) = store else {
            if volume.entries().iter().all(|it| matches!(it.0, "name" | "emptyDir")) {
                volume.at("emptyDir.medium").pass();
                self.job.mount(mount, path, Mounted::Tmpfs);
                return mount
                    .remark(Changed, "this folder is kept in memory, and counts against `memory`");
            }
            volume.pass();
            return mount.note(
                Fix,
                format!("{path} is not mounted: a job has only its own `volumes` and `files`"),
            );
        };
        mount.key("readOnly").pass();
        let store = self.objects.find(kind, &name, self.owner);
        let chosen = source
            .key("items")
            .items()
            .into_iter()
            .filter_map(|it| it.key("key").text().zip(it.key("path").text()));
        let mut files = Vec::from_iter(chosen);
        if files.is_empty() {
            let keys = store
                .as_ref()
                .map_or(Vec::from_iter((!part.is_empty()).then(|| part.to_owned())), keys);
            files = keys.into_iter().map(|key| (key.clone(), key)).collect();
        }
        files.retain(|(_, file)| part.is_empty() || file == part);
        let missing =
            || mount.remark(Fix, format!("{path} lacks its files; import the {kind} {name} too"));
        if files.is_empty() {
            missing();
        }
        for (key, file) in files {
            let target = if part.is_empty() { format!("{path}/{file}") } else { path.to_owned() };
            let mounted = match (kind, store.as_ref().and_then(|it| value(it, &key))) {
                ("ConfigMap", Some(bytes)) => Mounted::File(bytes, false),
                ("ConfigMap", None) => return missing(),
                (_, Some(bytes)) if bytes.is_empty() => Mounted::File(bytes, false),
                _ => Mounted::Secret(self.secret(&name, &key)),
            };
            self.job.mount(mount, &target, mounted);
        }
    }
}
