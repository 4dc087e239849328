//! How the API shows a service's version that waits for the jobs in its `after`.

use tailbound_api::{self as api, JobOutcome, OutcomeState};
use tailbound_ledger::{DeferredState, Ledger};
use tailbound_model::{JobKey, JobSpec};

/// The version that the one deferred at `index` has become, or else how it stands.
pub fn version(ledger: &Ledger, name: &JobKey, index: u64) -> Result<u32, JobOutcome> {
    let (state, message) = match ledger.deferred(name).map(|it| (it.index == index, &it.state)) {
        Some((true, DeferredState::Started(version))) => return Ok(*version),
        Some((true, DeferredState::Waiting(..))) => {
            (OutcomeState::InProgress, ledger.explain_deferred(name).unwrap_or_default())
        }
        Some((true, DeferredState::Dropped(reason))) => {
            (OutcomeState::Failed, format!("the new version of {name} was not started: {reason}"))
        }
        _ => (OutcomeState::Unknown, format!("{name} has been applied again since")),
    };
    let (version, run, overlapping, stop) = Default::default();
    Err(JobOutcome { state, message, version, run, overlapping, stop, deferred: Some(index) })
}

/// Says so if the service has a version that waits, or if the latest was dropped and none has come since.
pub fn mark(ledger: &Ledger, name: &JobKey) -> Option<api::Mark> {
    let deferred = ledger.deferred(name)?;
    let is_latest =
        ledger.job_named(name.as_str()).is_none_or(|it| it.declared_index < deferred.index);
    let (label, text) = match &deferred.state {
        DeferredState::Dropped(reason) if is_latest => {
            ("not started", format!("was dropped: {reason}"))
        }
        _ => ("waiting", ledger.explain_deferred(name)?),
    };
    Some(api::Mark { label: label.into(), reason: format!("its new version {text}") })
}

/// The version that a service waits to start, if it has had no other.
pub fn first<'a>(ledger: &'a Ledger, name: &JobKey) -> Option<&'a JobSpec> {
    match &ledger.deferred(name)?.state {
        DeferredState::Waiting(spec, _) if ledger.job_named(name.as_str()).is_none() => Some(spec),
        _ => None,
    }
}

/// The summary of a service that has nothing but a version that waits.
pub fn summary(ledger: &Ledger, spec: &JobSpec) -> api::JobSummary {
    api::JobSummary {
        name: spec.name.clone(),
        version: 0,
        class: spec.template.class,
        batch: false,
        state: api::JobState::Pending,
        promise: spec.template.promise.as_ref().map(ToString::to_string),
        promise_state: None,
        over_target: false,
        wanted: spec.shape.count(),
        ready: 0,
        counts: Default::default(),
        total_tasks: None,
        throttled: None,
        unheard_tasks: 0,
        next_run: None,
        marks: Vec::from_iter(mark(ledger, &spec.name)),
    }
}
