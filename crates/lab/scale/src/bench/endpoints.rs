//! Times how long a change of a job's endpoints takes to reach the hosts that call it.

use std::{collections::BTreeMap, time::Duration};

use anyhow::Result;
use rand::{SeedableRng, rngs::Xoshiro256PlusPlus};
use tailbound_devcluster::{Cluster, Role};
use tailbound_hollow::subscriptions::{TIMED_JOB, parse_arrival};
use tailbound_model::{Class, JobSpec, Template};
use tailbound_transport::clock;
use tokio::time::{Instant, sleep_until};

use super::{Findings, mix, services::admit_all, writer::Writer};

/// The timed job loses one replica at each.
const CHANGES: u32 = 16;

fn spec(replicas: u32) -> JobSpec {
    let spec = mix::hollow_service(0, replicas, &mut Xoshiro256PlusPlus::seed_from_u64(0));
    let template = Template { class: Class::Reserved, promise: None, ..(*spec.template).clone() };
    JobSpec { name: TIMED_JOB.parse().expect("it is a name"), template: template.into(), ..spec }
}

pub(super) async fn start(writer: &Writer<'_>, findings: &Findings) -> Result<()> {
    admit_all(writer, &[spec(CHANGES + 1)], findings).await.map(drop)
}

/// Spreads the changes over `length`. Returns when each number of replicas was asked for.
pub(super) async fn change(writer: &Writer<'_>, length: Duration) -> BTreeMap<u64, u64> {
    let (began, mut asked) = (Instant::now(), BTreeMap::new());
    for turn in 1..=CHANGES {
        sleep_until(began + length * turn / (CHANGES + 1)).await;
        let replicas = CHANGES + 1 - turn;
        asked.insert(replicas.into(), clock::wall().0);
        writer.apply("scale_callee", &spec(replicas)).await;
    }
    asked
}

/// Times each arrival from its request. Every host that saw the job's first endpoints must see its last.
pub(super) fn judge(cluster: &Cluster, asked: &BTreeMap<u64, u64>, findings: &Findings) {
    let (mut callers, mut current) = (0, 0);
    for node in cluster.nodes().iter().filter(|node| node.role == Role::Hollow) {
        for [before, after, at] in cluster.log(&node.name).lines().filter_map(parse_arrival) {
            callers += i64::from(before == 0) - i64::from(after == 0);
            current += i64::from(after == 1) - i64::from(before == 1);
            for sent in (after..before).filter_map(|replicas| asked.get(&replicas)) {
                match at.checked_sub(*sent) {
                    Some(millis) => findings.time("endpoint_change", Duration::from_millis(millis)),
                    None => findings.count("endpoints_withdrawn_unasked", 1),
                }
            }
        }
    }
    findings.figure("timed_callers", callers);
    if current != callers || callers == 0 {
        findings.wrong(
            "endpoints_outdated",
            format_args!("{current} of {callers} hosts have the last"),
        );
    }
}
