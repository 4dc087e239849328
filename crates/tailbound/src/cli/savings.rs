//! The end of `report`: how busy the hosts were, and how many were saved.

use tailbound_client::api::{Savings, TeamShare};
use tailbound_model::{DEFAULT_TEAM, Memory};

use crate::{
    row,
    terminal::{Table, say, words::cores},
};

pub fn print(savings: &Savings) {
    let [busy, without] = [savings.busy, savings.busy_without_batch].map(|it| it * 100.0);
    say(format!("Hosts: {busy:.0}% busy, and {without:.0}% without batch work"));
    say(savings.summary.as_str());
    let is_plain = |it: &TeamShare| {
        it.team.as_str() == DEFAULT_TEAM && it.cpu_quota.is_none() && it.memory_quota.is_none()
    };
    if savings.teams.iter().all(is_plain) {
        return;
    }
    let against = |used: String, quota: Option<String>| match quota {
        Some(quota) => format!("{used} of {quota}"),
        None => used,
    };
    let bytes = |bytes| Memory(bytes).to_string();
    let row = |it: &TeamShare| {
        row![
            &it.team,
            against(cores(it.reserved.cpu), it.cpu_quota.map(cores)),
            against(bytes(it.reserved.memory), it.memory_quota.map(bytes)),
            cores(it.best_effort_cpu),
        ]
    };
    const HEADINGS: &[&str] =
        &["TEAM, ON AVERAGE", "CORES RESERVED", "MEMORY", "BEST-EFFORT CORES"];
    say("");
    Table::new(HEADINGS, savings.teams.iter().map(row)).print();
}
