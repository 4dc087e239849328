//! The screen of `top JOB`.

use tailbound_client::api::{JobUsage, TaskUsage};
use tailbound_model::{Memory, TaskState};

use crate::{
    row,
    terminal::{
        BOLD, Table, Text, WARN,
        words::{cores, counted, or_blank},
    },
};

/// The busiest tasks come first.
pub fn screen(JobUsage { job, tasks, .. }: &JobUsage, rows: usize) -> Vec<Text> {
    if tasks.is_empty() {
        return vec![format!("{job} has no task on a host").into()];
    }
    let mut heading = Text::styled(BOLD, job).then(format!("  {}", counted(tasks.len(), "task")));
    let cpu = tasks.iter().filter_map(|it| it.cpu_used).reduce(|a, b| a + b);
    let memory = Memory(tasks.iter().filter_map(|it| it.memory_used).sum());
    heading =
        heading.then(or_blank(cpu.map(|cpu| format!(", using {} cores and {memory}", cores(cpu)))));
    let unknown = tasks.iter().filter(|it| it.cpu_used.is_none() && it.state != TaskState::Placed);
    if let count @ 1.. = unknown.count() {
        heading = heading.then(Text::styled(
            WARN,
            format!("; the use of {} is unknown", counted(count, "task")),
        ));
    }
    let mut sorted = Vec::from_iter(tasks);
    sorted.sort_by(|a, b| b.cpu_used.unwrap_or(0.0).total_cmp(&a.cpu_used.unwrap_or(0.0)));
    const HEADINGS: &[&str] =
        &["TASK", "INDEX", "VERSION", "HOST", "STATE", "CPU", "MEMORY", "RESTARTS", "RATE", "TAIL"];
    let table = Table::new(HEADINGS, sorted.into_iter().take(rows.saturating_sub(3)).map(task_row));
    [heading, Text::default()].into_iter().chain(table.lines()).collect()
}

fn task_row(task: &TaskUsage) -> Vec<Text> {
    let memory = task.memory_used.map_or("?".into(), |bytes| Memory(bytes).to_string());
    row![
        task.id,
        task.index,
        task.version,
        &task.host,
        task.state,
        format!("{} of {}", task.cpu_used.map_or("?".into(), cores), cores(task.cpu)),
        format!("{memory} of {}", Memory(task.memory)),
        task.restarts,
        or_blank(task.rate.map(|rate| format!("{rate}/s"))),
        or_blank(task.tail.map(|tail| format!("{:.0}% of target", tail * 100.0))),
    ]
}
