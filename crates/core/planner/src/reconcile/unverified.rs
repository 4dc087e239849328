//! Keeps a version that nothing has seen succeed from replacing one that serves.
//!
//! A host cannot read the status of an answer inside TLS, so prompt errors look like good service.

use tailbound_ledger::{Bar, Job, Reason, Refusal};
use tailbound_model::{JobSpec, Probe};
use tailbound_wire::Doubt;

use super::{
    roster::Roster,
    verdict::{PROOF_WINDOWS, TRAFFIC_PATIENCE, deadline},
};
use crate::{Survey, measured::Replica};

const ADVICE: &str = "give it an `https`, `grpc` or `http` check as `ready`, have it send \
                      OpenTelemetry spans, or set `allow_unverified = true`";

/// Whether only its traffic can show that a version of `spec` works.
fn needs_evidence(spec: &JobSpec) -> bool {
    let is_checked = spec.template.ready.as_ref().is_some_and(|it| it.probe != Probe::Tcp);
    spec.template.promise.is_some() && !is_checked && !spec.allow_unverified
}

impl<'a> Survey<'a> {
    fn is_unverified(&self, replica: &Replica) -> bool {
        self.digest(replica.host).is_some_and(|it| it.unverified.contains(&replica.task.id))
    }

    /// Whether it has more than stray requests, and its host can read the outcome of none.
    fn serves_unseen(&self, replica: &Replica) -> bool {
        let Some((_, usage)) = replica.measured else { return false };
        let is_busy = replica.tail().is_some() && usage.windows >= PROOF_WINDOWS;
        self.is_unverified(replica)
            && replica.doubt().is_some_and(|doubt| {
                matches!(doubt, Doubt::Shared | Doubt::NoPackets) || doubt.hides_errors() && is_busy
            })
    }

    /// Refuses a stop-first version that could not be verified, since its rollout would find that out
    /// only once an old replica had gone.
    pub(crate) fn check_verifiable(&self, job: &'a Job, spec: &JobSpec) -> Result<(), Refusal> {
        if !(spec.stops_first() && spec.template != job.spec().template && needs_evidence(spec)) {
            return Ok(());
        }
        let replicas = self.replicas(job);
        let is_blind = replicas.iter().any(|it| self.serves_unseen(it))
            && replicas.iter().all(|it| self.is_unverified(it) && !it.is_breaching());
        match is_blind {
            true => Err(Refusal::Invalid(format!(
                "ready: the answers of {} cannot be read, so nothing would show that the new \
                 version works; give it an `https`, `grpc` or `http` check, or set \
                 `allow_unverified = true`",
                job.name()
            ))),
            false => Ok(()),
        }
    }
}

impl Roster<'_> {
    /// Whether the service has traffic whose outcome is hidden, and no answer of this new replica was
    /// seen to succeed. A restart or a rollback brings no new version, and is not held to that.
    pub(super) fn lacks_a_success(&self, survey: &Survey, replica: &Replica) -> bool {
        let spec = self.job.spec();
        let is_new = self.job.stable().is_none_or(|it| it.spec.template != spec.template);
        let mut old = self.outgoing().filter(|(_, cause)| *cause == Reason::Outdated);
        is_new
            && needs_evidence(spec)
            && self.has_to_match_the_old()
            && self.bar != Some(Bar::Breached)
            && survey.is_unverified(replica)
            && (survey.serves_unseen(replica) || old.any(|(it, _)| survey.serves_unseen(it)))
    }

    /// The evidence that it has had its time to show a success.
    pub(super) fn unverified(&self, survey: &Survey, replica: &Replica) -> Option<String> {
        let Replica { task, host, .. } = replica;
        let patience = match survey.serves_unseen(replica) {
            true => self.job.spec().template.warmup + TRAFFIC_PATIENCE,
            false => deadline(self.job),
        };
        let is_over = survey.since(task.since) >= patience && self.stays_ready(survey, replica);
        (is_over && self.lacks_a_success(survey, replica)).then(|| {
            format!(
                "no answer of task {} on {} was seen to succeed, since the job's answers cannot be \
                 read; {ADVICE}",
                task.id,
                host.name()
            )
        })
    }
}
