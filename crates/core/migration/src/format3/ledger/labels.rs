use std::collections::BTreeMap;

use crate::format3::model::JobSpec;
use imbl::OrdMap;

use crate::format3::ledger::{Host, Ledger, Standing};
pub(crate) type Vouched = OrdMap<String, BTreeMap<String, String>>;

impl Ledger {
    pub fn vouched_labels(&self, node: &str) -> Option<&BTreeMap<String, String>> {
        self.added.vouched.get(node)
    }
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
    pub(crate) fn vouch_for_labels_of_format_2(&mut self) {
        let hosts = self.hosts.iter().filter(|host| host.standing != Standing::Forgotten);
        let labelled = hosts.filter(|host| host.hello.labels.len() > 1);
        self.added.vouched = labelled
            .map(|host| (format!("agent/{}", host.name()), host.hello.labels.clone()))
            .collect();
    }
}
