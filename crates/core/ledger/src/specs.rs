//! How many bytes of job specifications the ledger holds, and the limit on them.

use std::collections::BTreeMap;

use tailbound_model::{Check, Contents, JobSpec, Memory, Probe, Shape, SpanFilter, Template};

use crate::{Job, Ledger, Refusal};

/// A million jobs of ordinary size, or 8,000 with the largest environment.
const MAX_SPEC_BYTES: u64 = 512 << 20;
/// The rest is kept for committed work, which a flood of best-effort work must not shut out.
const MAX_BEST_EFFORT_SPEC_BYTES: u64 = MAX_SPEC_BYTES / 4 * 3;
/// What a string takes beside its text. A number and not a `size_of`, since all replicas must agree.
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
    let checks = ready.iter().chain(live).map(Box::as_ref);
    let checks = checks.flat_map(|Check { probe, port, .. }| match probe {
        Probe::Http(text) | Probe::Https(text) | Probe::Grpc { service: text, .. } => {
            port.iter().chain(Some(text))
        }
        Probe::Tcp => port.iter().chain(None),
    });
    let lists = [command, include, exclude, volumes].into_iter().flatten();
    let maps = [env, secrets].into_iter().flat_map(keys_and_values);
    bytes_of(lists.chain(maps).chain(image).chain(ports.keys()).chain(checks))
        + bytes_of(template.calling.idempotent.iter().chain(template.mounts.keys()))
        + keys_bytes(&template.calling.calls)
        + files_bytes(template)
}

fn files_bytes(Template { files, fetch, .. }: &Template) -> u64 {
    let contents = files.values().map(|contents| match contents {
        Contents::Bytes(bytes) => STRING_BYTES + bytes.len() as u64,
        Contents::Expanded(text) | Contents::Secret(text) => STRING_BYTES + text.len() as u64,
    });
    let fetches = fetch.iter().flat_map(|it| [&it.url, &it.sha256, &it.to]);
    bytes_of(files.keys().chain(fetches)) + contents.sum::<u64>()
}

/// Without its template, which versions may share.
fn placement_bytes(spec: &JobSpec) -> u64 {
    let schedule = match &spec.shape {
        Shape::Batch { schedule, .. } => schedule.as_ref(),
        Shape::Service { .. } => None,
    };
    let load_test = spec.load_test.as_ref().map(|test| &test.http);
    bytes_of(keys_and_values(&spec.require).chain(&spec.spread).chain(schedule).chain(load_test))
        + keys_bytes(&spec.depends_on)
        + bytes_of(spec.expose.iter().flat_map(|it| it.tls.iter().chain([&it.host, &it.path])))
}

fn keys_bytes(jobs: &[tailbound_model::JobRef]) -> u64 {
    jobs.iter().map(|job| STRING_BYTES + job.as_str().len() as u64).sum()
}

impl Job {
    /// Of its present version, one that waits, those to roll back to, and those that its tasks still run.
    pub(crate) fn spec_bytes(&self) -> u64 {
        let releases = std::iter::once(&self.current).chain(&self.good).chain(self.file.as_deref());
        let waiting =
            self.waiting().map(|it| placement_bytes(&it.spec) + template_bytes(&it.spec.template));
        let unlisted = self.templates.is_empty().then_some(&self.spec().template);
        let templates =
            self.templates.values().chain(unlisted).map(|template| template_bytes(template));
        releases.map(|release| placement_bytes(&release.spec)).chain(templates).chain(waiting).sum()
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
             {}{whose}; stop jobs, or move large commands and files to `fetch`. A job's bytes \
             are freed 10 minutes after it ends",
            self.spec_bytes >> 20,
            Memory(limit),
        )))
    }
}
