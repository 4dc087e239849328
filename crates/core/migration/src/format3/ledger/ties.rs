use std::collections::BTreeMap;

use crate::format3::model::JobId;
use crate::format3::wire::Reliance;
use serde::{Deserialize, Serialize};

use crate::format3::ledger::{Job, Ledger, Steady};
const MAX_DEPTH: usize = 4;
const MAX_DEPENDENCIES: usize = 64;
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Ties {
    pub calls: BTreeMap<JobId, Steady>,
    pub reliance: Option<Reliance>,
}

impl Job {
    pub fn reliance(&self) -> Option<Reliance> {
        self.ties.as_ref()?.reliance
    }

    fn serves(&self) -> bool {
        !self.stopped && !self.spec().shape.is_batch()
    }
}

impl Ledger {
    pub fn dependencies<'a>(&'a self, job: &'a Job) -> Vec<&'a Job> {
        let mut found = Vec::<(&Job, usize)>::new();
        let (mut caller, mut visited) = (Some((job, 0)), 0);
        while let Some((from, depth)) = caller.filter(|(_, depth)| *depth < MAX_DEPTH) {
            let declared = from.spec().depends_on.iter().map(|name| self.job_named(name.as_str()));
            let seen = from.ties.iter().flat_map(|ties| ties.calls.keys()).map(|id| self.job(*id));
            for to in declared.chain(seen).flatten() {
                let is_new = to.id != job.id && found.iter().all(|(known, _)| known.id != to.id);
                if is_new && to.serves() && found.len() < MAX_DEPENDENCIES {
                    found.push((to, depth + 1));
                }
            }
            (caller, visited) = (found.get(visited).copied(), visited + 1);
        }
        found.into_iter().map(|(job, _)| job).collect()
    }

    pub(crate) fn tie(&mut self, id: JobId, ties: &Ties) {
        let job = self.job_mut(id);
        let told = job.reliance() != ties.reliance;
        job.ties = (*ties != Ties::default()).then(|| Box::new(ties.clone()));
        let hosts: Vec<_> = job.live.values().filter(|_| told).copied().collect();
        hosts.into_iter().for_each(|host| self.reassign(host));
    }
}
