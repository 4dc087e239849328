//! What a run's jobs would finish with no services.

use crate::{jobs::Job, record::Reference};

/// For each kind, the units of the tasks that end in time. They start in order of arrival whenever
/// the pooled `cores` have room, and run as fast as with no services.
pub(super) fn finished(jobs: &[Job], units: &[Reference], cores: f64, seconds: f64) -> Vec<f64> {
    let mut finished = vec![0.0; units.len()];
    let (mut running, mut free, mut now) = (Vec::<(f64, f64)>::new(), cores, 0f64);
    for job in jobs.iter().flat_map(|job| std::iter::repeat_n(job, job.tasks)) {
        let unit = &units[job.kind];
        let need = unit.cpu_seconds / unit.seconds;
        now = now.max(job.at);
        running.sort_by(|a, b| b.0.total_cmp(&a.0));
        // Half a task may hang over, so that on average the room is exactly full.
        while let Some((end, held)) = running.pop_if(|(end, _)| *end <= now || free < need / 2.0) {
            (now, free) = (now.max(end), free + held);
        }
        let end = now + unit.seconds * f64::from(job.units);
        running.push((end, need));
        free -= need;
        if end <= seconds {
            finished[job.kind] += f64::from(job.units);
        }
    }
    finished
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn tasks_wait_for_room_and_count_only_if_they_end_in_time() {
        let unit = |cpu_seconds| Reference { seconds: 1.0, cpu_seconds, result: String::new() };
        let job = |kind, tasks| Job { name: String::new(), at: 0.0, kind, tasks, units: 10 };
        let units = [unit(1.0), unit(0.5)];
        assert_eq!(finished(&[job(0, 100)], &units, 2.0, 35.0), [60.0, 0.0]);
        assert_eq!(finished(&[job(0, 2), job(1, 100)], &units, 2.0, 35.0), [20.0, 80.0]);
    }
}
