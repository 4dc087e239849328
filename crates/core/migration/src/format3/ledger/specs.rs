use std::collections::BTreeMap;

use crate::format3::model::{Check, JobSpec, Memory, Probe, Shape, SpanFilter, Template};

use crate::format3::ledger::{Job, Ledger, Refusal};
const MAX_SPEC_BYTES: u64 = 512 << 20;
const MAX_BEST_EFFORT_SPEC_BYTES: u64 = MAX_SPEC_BYTES / 4 * 3;
const STRING_BYTES: u64 = 32;

fn bytes_of<'a>(strings: impl Iterator<Item = &'a String>) -> u64 {
    strings.map(|string| STRING_BYTES + string.len() as u64).sum()
}

fn keys_and_values(map: &BTreeMap<String, String>) -> impl Iterator<Item = &String> {
    map.iter().flat_map(|(key, value)| [key, value])
}

fn template_bytes(template: &Template) -> u64 {
    let Template { command, image, env, secrets, ports, ready, live, spans, volumes, .. } =
        template;
    let SpanFilter { include, exclude, .. } = spans;
    let checks = ready.iter().chain(live).flat_map(|Check { probe, port, .. }| match probe {
        Probe::Http(path) => port.iter().chain(Some(path)),
        Probe::Tcp => port.iter().chain(None),
    });
    let lists = [command, include, exclude, volumes].into_iter().flatten();
    let maps = [env, secrets].into_iter().flat_map(keys_and_values);
    bytes_of(lists.chain(maps).chain(image).chain(ports.keys()).chain(checks))
}
fn placement_bytes(spec: &JobSpec) -> u64 {
    let schedule = match &spec.shape {
        Shape::Batch { schedule, .. } => schedule.as_ref(),
        Shape::Service { .. } => None,
    };
    let load_test = spec.load_test.as_ref().map(|test| &test.http);
    let dependencies = spec.depends_on.iter().map(|job| STRING_BYTES + job.as_str().len() as u64);
    bytes_of(keys_and_values(&spec.require).chain(&spec.spread).chain(schedule).chain(load_test))
        + dependencies.sum::<u64>()
}

impl Job {
    pub(crate) fn spec_bytes(&self) -> u64 {
        let releases = std::iter::once(&self.current).chain(&self.stable);
        let templates = self.templates.values().map(|template| template_bytes(template));
        releases.map(|release| placement_bytes(&release.spec)).chain(templates).sum()
    }
}

impl Ledger {
    pub(crate) fn count_spec_bytes(&self) -> u64 {
        self.jobs.values().map(|job| job.spec_bytes()).sum()
    }

    pub(crate) fn check_spec_room(&self, spec: &JobSpec) -> Result<(), Refusal> {
        let (limit, whose) = match spec.template.class.is_committed() {
            true => (MAX_SPEC_BYTES, ""),
            false => (MAX_BEST_EFFORT_SPEC_BYTES, " for best-effort work"),
        };
        let more = placement_bytes(spec) + template_bytes(&spec.template);
        if self.spec_bytes + more <= limit {
            return Ok(());
        }
        Err(Refusal::Limit(format!(
            "job specifications take {} MiB, and this one's {more} bytes would pass the limit of \
             {}{whose}; stop jobs, or keep long commands and environments in files. A job's bytes \
             are freed 10 minutes after it ends",
            self.spec_bytes >> 20,
            Memory(limit),
        )))
    }
}
