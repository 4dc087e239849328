//! Gives incidents their likely causes, and promises their chains, in the API's terms.

use tailbound_api::{CallDemand, CallVerdict, CauseKind, Incident, IncidentCause};
use tailbound_ledger::Ledger;
use tailbound_model::JobSpec;
use tailbound_planner::{Blame, Causes, Link, LinkVerdict, Survey, Trouble};

use crate::http::Scope;

fn trouble(it: &Incident) -> Trouble<'_> {
    let (rate, is_mostly_late) =
        (it.requests as f64 / it.bad_windows.max(1) as f64, it.late > it.failed);
    Trouble { job: &it.job, start: it.start, end: it.end, rate, is_mostly_late }
}

/// Sets the `cause` of each.
pub fn explain<'a>(ledger: &Ledger, incidents: impl IntoIterator<Item = &'a mut Incident>) {
    let incidents = Vec::from_iter(incidents);
    if incidents.is_empty() {
        return;
    }
    let causes = Causes::of(ledger, &Vec::from_iter(incidents.iter().map(|it| trouble(it))));
    for incident in incidents {
        let (blame, evidence) = causes.explain(&trouble(incident));
        let kind = match blame {
            Blame::Deploy => CauseKind::Deploy,
            Blame::DependencyDeploy => CauseKind::DependencyDeploy,
            Blame::Surge => CauseKind::Surge,
            Blame::LostHost => CauseKind::LostHost,
            Blame::Batch => CauseKind::Batch,
            Blame::NoneFound => CauseKind::NoneFound,
            Blame::Unknown => CauseKind::Unknown,
        };
        incident.cause = Some(IncidentCause { kind, evidence });
    }
}

/// What the promise in `spec` asks down its chain. The screen leaves `to` alone, since a file that is only
/// planned may name a job too.
pub fn calls(survey: &Survey, scope: &Scope, spec: &JobSpec) -> Vec<CallDemand> {
    let (ledger, known) = (survey.ledger, std::cell::OnceCell::new());
    let view = |link: Link| CallDemand {
        to: match scope.own().filter(|it| !link.is_direct && it.as_str() != link.to.team()) {
            Some(team) => {
                let knows = |name: &str| {
                    known.get_or_init(|| ledger.named_by(team.as_str())).contains(name)
                };
                ledger.as_told_to(team.as_str(), knows, &ledger.mention(&link.to))
            }
            None => link.to.to_string(),
        },
        calls_per_request: link.calls.map(|it| (f64::from(it) * 1e3).round() / 1e3),
        rate: link.rate.map(|it| it.round().into()),
        all_callers_rate: link.total.map(|it| it.round().into()),
        promised_rate: link.promised,
        limit: link.limit.map(|it| it.round().into()),
        verdict: match link.verdict {
            LinkVerdict::Fits => CallVerdict::Fits,
            LinkVerdict::OverPromise => CallVerdict::OverPromise,
            LinkVerdict::RuledOut => CallVerdict::RuledOut,
            LinkVerdict::NoPromise => CallVerdict::NoPromise,
            LinkVerdict::NotKnown => CallVerdict::NotKnown,
        },
        message: link.message,
    };
    survey.chain(spec).into_iter().map(view).collect()
}
