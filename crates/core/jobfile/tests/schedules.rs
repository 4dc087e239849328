//! When schedules come due.

use jiff::Timestamp;
use tailbound_jobfile::{Schedule, from_toml};
use tailbound_model::UnixMillis;

/// The next times after `start`, in UTC, as day, hour and minute.
fn times(schedule: &str, zone: &str, start: &str, count: usize) -> Vec<String> {
    let job = format!(
        "name = 'a'\ncommand = ['a']\ntasks = 1\nschedule = '{schedule}'\ntime_zone = '{zone}'"
    );
    let schedule = Schedule::of(&from_toml(&job).unwrap()).unwrap();
    let start = UnixMillis(start.parse::<Timestamp>().unwrap().as_millisecond() as u64);
    let times = std::iter::successors(schedule.first_after(start), |it| schedule.first_after(*it));
    let shown = |time: UnixMillis| {
        assert_eq!(schedule.latest_until(UnixMillis(time.0 + 59_999)), Some(time));
        Timestamp::from_millisecond(time.0 as i64).unwrap().to_string()[8..16].to_owned()
    };
    times.take(count).map(shown).collect()
}

#[test]
fn a_nightly_job_runs_once_on_the_nights_when_the_clocks_change() {
    let (spring, autumn) = ("2027-03-27T00:00:00Z", "2027-10-30T00:00:00Z");
    assert_eq!(
        times("30 2 * * *", "Europe/Berlin", spring, 3),
        ["27T01:30", "28T01:00", "29T00:30"]
    );
    assert_eq!(
        times("30 2 * * *", "europe/berlin", autumn, 3),
        ["30T00:30", "31T00:30", "01T01:30"]
    );
    assert_eq!(times("30 2,14 * * *", "Europe/Berlin", autumn, 4)[2..], ["31T00:30", "31T13:30"]);
    let hourly = times("0 * * * *", "Europe/Berlin", "2027-10-30T23:30:00Z", 3);
    assert_eq!(hourly, ["31T00:00", "31T01:00", "31T02:00"]);
    assert_eq!(times("@daily", "UTC", spring, 1), ["28T00:00"]);
}
