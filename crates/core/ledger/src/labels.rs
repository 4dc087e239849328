//! Which of a host's labels a job's `require` may rely on.
//!
//! A host, or its relay, can claim any label. So a job with secrets heeds only those that the host's
//! join token gave it.

use std::collections::BTreeMap;

use imbl::OrdMap;
use tailbound_model::JobSpec;

use crate::{Host, Ledger, Standing};

/// The labels that an operator gave each host, under its name as in [`crate::Access::enrolled`].
pub(crate) type Vouched = OrdMap<String, BTreeMap<String, String>>;

impl Ledger {
    /// The labels that the join token of `node` gave it.
    pub fn vouched_labels(&self, node: &str) -> Option<&BTreeMap<String, String>> {
        self.added.vouched.get(node)
    }

    /// The first label that `spec` requires, and that `host` lacks or is not believed to have.
    pub fn missing_label<'a>(
        &self,
        host: &Host,
        spec: &'a JobSpec,
    ) -> Option<(&'a String, &'a String)> {
        let is_trusting = spec.template.secrets.is_empty() || self.replays_format_2;
        let vouched = |key| self.vouched_labels(&format!("agent/{}", host.name()))?.get(key);
        spec.require.iter().find(|&(key, value)| {
            // Its certificate names it.
            let is_believed = || is_trusting || key == "host" || vouched(key) == Some(value);
            host.hello.labels.get(key) != Some(value) || !is_believed()
        })
    }

    /// Format 2 did not say where a label came from, and the jobs that rely on one must go on.
    pub(crate) fn vouch_for_labels_of_format_2(&mut self) {
        let hosts = self.hosts.iter().filter(|host| host.standing != Standing::Forgotten);
        let labelled = hosts.filter(|host| host.hello.labels.len() > 1);
        self.added.vouched = labelled
            .map(|host| (format!("agent/{}", host.name()), host.hello.labels.clone()))
            .collect();
    }
}
