//! Which of a host's labels a job's `require` may rely on.
//!
//! A host, or its relay, can claim any label. So a job with secrets heeds only those that the host's
//! join token gave it. It also requires one of a host whose tasks could read its key, and pose as it.

use std::collections::BTreeMap;

use imbl::OrdMap;
use tailbound_model::JobSpec;
use tailbound_wire::{Hello, NO_USERS, SECRETS_WITHOUT_ROOT};

use crate::{AccessChange, Host, Job, Ledger, Task};

/// The labels that an operator gave each host, under its name as in [`crate::Access::enrolled`].
pub(crate) type Vouched = OrdMap<String, BTreeMap<String, String>>;

/// A job implies this label for each of its fields that some agents are too old to know. No host has it.
pub const NEWER_AGENT: &str = "needs a newer agent for";

impl Ledger {
    /// The labels that the join token of `node` gave it.
    pub fn vouched_labels(&self, node: &str) -> Option<&BTreeMap<String, String>> {
        self.vouched.get(node)
    }

    /// The same, unless the host may have been forgotten after a restored backup. Only these pass to its next key.
    pub fn lasting_labels(&self, node: &str) -> Option<&BTreeMap<String, String>> {
        let is_sure = match self.access.node_revocation(node) {
            Some(last) if last.at.epoch == self.version.epoch => true,
            // Format 2 gave labels to hosts with no recorded key, which [`Self::unvouch`] needs.
            Some(last)
                if !self.access.enrolled.contains_key(node)
                    && self.join_tokens_void_before(node) == last.at
                    && self.vouched_labels(node)?.contains_key("host") =>
            {
                false
            }
            _ => self.missing_lists().is_none(),
        };
        self.vouched_labels(node).filter(|_| is_sure)
    }

    /// The change that takes away those labels of `node` that `is_lost` names, if it has any.
    pub fn unvouch(
        &self,
        node: &str,
        is_lost: impl Fn(&str, &str) -> bool,
    ) -> Option<AccessChange> {
        let (had, key) = (self.vouched_labels(node)?, self.access.enrolled.get(node)?.clone());
        let mut labels = had.clone();
        labels.retain(|name, value| !is_lost(name, value));
        (labels != *had).then(|| AccessChange::Vouch { node: node.into(), key, labels })
    }

    /// Each host with labels whose name has had another key before.
    pub fn relabelled(&self) -> impl Iterator<Item = &String> {
        self.vouched.keys().filter(|node| self.access.node_revocation(node).is_some())
    }

    /// True only if no join token has given labels since `earlier`. It costs nothing.
    pub fn has_labels_of(&self, earlier: &Self) -> bool {
        self.vouched.ptr_eq(&earlier.vouched)
    }

    /// Whether the host of `task` may no longer have its secrets: it has lost root, or the task was given to
    /// an earlier holder of its name.
    pub(crate) fn withholds_secrets(&self, job: &Job, task: &Task) -> bool {
        let host = self.host(task.host);
        let mut releases = [&job.current].into_iter().chain(job.stable());
        let is_successor = || {
            self.access.revocation(host.name()).is_some_and(|it| it.at.index > task.assigned_index)
        };
        job.template_of(task).has_secrets()
            && (self.lacks_permit(Some(task), host)
                || is_successor()
                    && releases.all(|it| self.missing_label(host, &it.spec).is_some()))
    }

    /// Whether other tasks on `host` could read the secrets of `task`, and no operator has allowed that.
    fn lacks_permit(&self, task: Option<&Task>, host: &Host) -> bool {
        let node = format!("agent/{}", host.name());
        task.is_none_or(|it| it.id.0 > self.last_task_of_format_3)
            && (shares_user(&host.hello) || self.access.exposed.contains(&node))
            && !self.is_vouched(&node, SECRETS_WITHOUT_ROOT)
    }

    fn is_vouched(&self, node: &str, (key, value): (&str, &str)) -> bool {
        self.vouched_labels(node).and_then(|it| it.get(key)).is_some_and(|it| it == value)
    }

    /// The first label that `spec` requires, and that `host` lacks or is not believed to have.
    pub fn missing_label<'a>(&self, host: &Host, spec: &'a JobSpec) -> Option<(&'a str, &'a str)> {
        self.missing_label_for(None, host, spec)
    }

    /// The same for a `task` that is there already. If an earlier release gave it its secrets on a host
    /// without root, to stop it would take none of them back.
    pub fn missing_label_for<'a>(
        &self,
        task: Option<&Task>,
        host: &Host,
        spec: &'a JobSpec,
    ) -> Option<(&'a str, &'a str)> {
        let is_trusting = !spec.template.has_secrets();
        let is_vouched = |label| self.is_vouched(&format!("agent/{}", host.name()), label);
        let mut required = spec.require.iter().map(|(key, value)| (key.as_str(), value.as_str()));
        let missing = required.find(|&(key, value)| {
            // Its certificate names it.
            let is_believed = || is_trusting || key == "host" || is_vouched((key, value));
            host.hello.labels.get(key).is_none_or(|it| it != value) || !is_believed()
        });
        let lacks_permit = || !is_trusting && self.lacks_permit(task, host);
        let unknown = || Some((NEWER_AGENT, host.too_old_for(&spec.template)?));
        missing.or_else(|| lacks_permit().then_some(SECRETS_WITHOUT_ROOT)).or_else(unknown)
    }

    /// A task that has read the key could say that the agent has root. So only a new key ends this.
    pub(crate) fn note_exposure(&mut self, hello: &Hello) {
        if shares_user(hello) {
            self.access.exposed.insert(format!("agent/{}", hello.host));
        }
    }
}

fn shares_user(hello: &Hello) -> bool {
    hello.missing_controls.iter().any(|control| control == NO_USERS)
}
