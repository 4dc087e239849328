//! Judges a history. Each module below checks one promise, from the `facts` that it shows.

mod budget;
mod counts;
mod deploys;
mod durability;
mod endpoints;
mod facts;
mod figures;
mod freshness;
mod full_disks;
mod kept;
mod linearizable;
mod log;
mod outcomes;
mod paced;
mod quorum;
mod quotas;
mod replicas;
mod reports;
mod routing;
mod sickness;
mod stand_ins;
mod states;
mod tasks;
#[cfg(test)]
mod tests;
mod throttle;
mod volumes;

use std::fmt;

use anyhow::Result;
use facts::Facts;

use crate::history::{Record, Time, Workload};

/// The most violations that are printed for one check.
const SHOWN: usize = 5;
/// How far apart the true clocks of two machines may be, in seconds.
const CLOCK_SLACK: f64 = 0.1;

type Check = fn(&Facts, &mut Finding);

/// These judge every run.
const COMMON: [(&str, Check); 10] = [
    ("durability", durability::check),
    ("recovery", quorum::check_recovery),
    ("linearizability", linearizable::check),
    ("budgets", budget::check),
    ("quotas", quotas::check),
    ("freshness", freshness::check),
    ("guaranteed tasks", tasks::check),
    ("sick hosts", sickness::check),
    ("endpoints", endpoints::check),
    ("routing", routing::check),
];
const OF_FULL_WORKLOAD: [(&str, Check); 13] = [
    ("refusals", quorum::check_refusals),
    ("throttling", throttle::check),
    ("deploys", deploys::check),
    ("latency counts", counts::check),
    ("latency figures", figures::check),
    ("callers' counts", routing::check_counts),
    ("history", kept::check),
    ("reports", reports::check),
    ("promise states", states::check),
    ("paced jobs", paced::check),
    ("volumes", volumes::check),
    ("outcomes", outcomes::check),
    ("full disks", full_disks::check),
];
const OF_BYSTANDERS: [(&str, Check); 1] = [("replicas", replicas::check)];

/// The result of one check.
#[derive(Debug, Default)]
struct Finding {
    /// How much it had to go on, since a check with nothing to look at also finds nothing.
    evidence: String,
    violations: Vec<(Time, String)>,
}

impl Finding {
    fn fail(&mut self, at: Time, what: String) {
        self.violations.push((at, what));
    }
}

/// The results of all the checks.
pub struct Report {
    began: Time,
    faults: Vec<(Time, String)>,
    findings: Vec<(&'static str, Finding)>,
}

/// Fails only if the records are not those of a run.
pub fn check(records: &[Record]) -> Result<Report> {
    let facts = Facts::gather(records)?;
    let own = match facts.stage.workload {
        Workload::Full => &OF_FULL_WORKLOAD[..],
        Workload::Bystanders => &OF_BYSTANDERS,
    };
    let findings = COMMON.iter().chain(own).map(|&(name, check)| {
        let mut finding = Finding::default();
        check(&facts, &mut finding);
        finding.violations.sort_by(|a, b| a.0.total_cmp(&b.0));
        (name, finding)
    });
    let faults = facts.faults.iter().map(|(at, name)| (*at, (*name).to_owned())).collect();
    Ok(Report { began: facts.began, faults, findings: findings.collect() })
}

impl Report {
    /// Whether no check found a violation.
    pub fn passed(&self) -> bool {
        self.findings.iter().all(|(_, finding)| finding.violations.is_empty())
    }
}

impl fmt::Display for Report {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (name, Finding { evidence, violations }) in &self.findings {
            let verdict = if violations.is_empty() { "ok" } else { "BROKEN" };
            writeln!(out, "{verdict:6} {name:16} {evidence}")?;
            for (at, what) in violations.iter().take(SHOWN) {
                let fault = self.faults.iter().rfind(|(start, _)| start <= at);
                let fault = fault.map_or("no fault", |(_, name)| name);
                writeln!(out, "       at {:.2} s, after {fault}: {what}", at - self.began)?;
            }
            if violations.len() > SHOWN {
                writeln!(out, "       and {} more", violations.len() - SHOWN)?;
            }
        }
        Ok(())
    }
}

/// The least, the median and the most, for people.
fn spread(mut seconds: Vec<f64>) -> String {
    seconds.sort_by(f64::total_cmp);
    match seconds[..] {
        [] => "not measured".to_owned(),
        [only] => format!("{only:.2} s"),
        [least, .., most] => {
            format!("{least:.2} to {most:.2} s, median {:.2} s", seconds[seconds.len() / 2])
        }
    }
}
