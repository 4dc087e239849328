//! Cron schedules and their time zones. The zones' rules are built into the program, so all servers agree.

use croner::{
    Cron,
    errors::CronError,
    parser::{CronParser, FixedTimeRule},
};
use jiff::{
    Timestamp, ZonedDateTime,
    tz::{TimeZone, TimeZoneDatabase},
};
use tailbound_model::{JobSpec, UnixMillis};

use crate::error::quoted;

/// The times at which a job's runs start.
pub struct Schedule {
    cron: Cron,
    zone: TimeZone,
}

impl Schedule {
    /// The job's schedule, if it has one.
    pub fn of(spec: &JobSpec) -> Option<Self> {
        let (text, zone) = spec.timing()?;
        let zone = zone.map_or(Ok(TimeZone::UTC), |name| TimeZoneDatabase::bundled().get(name));
        Some(Self { cron: cron(text).ok()?, zone: zone.ok()? })
    }

    /// Its first time after `time`.
    pub fn first_after(&self, time: UnixMillis) -> Option<UnixMillis> {
        millis(self.cron.find_next_occurrence(&self.local(time)?, false).ok()?)
    }

    /// Its last time that is not after `time`.
    pub fn latest_until(&self, time: UnixMillis) -> Option<UnixMillis> {
        millis(self.cron.find_previous_occurrence(&self.local(time)?, true).ok()?)
    }

    fn local(&self, time: UnixMillis) -> Option<ZonedDateTime> {
        let second = Timestamp::from_second((time.0 / 1000) as i64).ok()?;
        Some(second.to_zoned_datetime(self.zone.clone()))
    }
}

fn millis(time: ZonedDateTime) -> Option<UnixMillis> {
    time.timestamp().as_millisecond().try_into().ok().map(UnixMillis)
}

/// A listed time, as in `30 2,14 * * *`, is neither skipped nor repeated when the clocks change.
fn cron(text: &str) -> Result<Cron, CronError> {
    CronParser::builder().fixed_time_rule(FixedTimeRule::NoWildcard).build().parse(text)
}

/// `None` for UTC, so that spelling that out makes no new version.
pub(crate) fn time_zone(text: &str) -> Result<Option<Box<str>>, String> {
    let zone = TimeZoneDatabase::bundled().get(&text.replace(' ', "_")).ok();
    match zone.as_ref().and_then(TimeZone::iana_name) {
        Some("UTC" | "Etc/UTC") => Ok(None),
        // `EST` and its like mean different things to different people.
        Some(name) if name.contains('/') => Ok(Some(name.into())),
        _ => Err(format!(
            "expected a zone such as \"Europe/Berlin\" or \"America/New_York\", not {}",
            quoted(text)
        )),
    }
}

pub(crate) fn schedule(text: &str) -> Result<String, String> {
    const FIX: &str = "write minute, hour, day, month and weekday, such as \"30 2 * * *\"";
    let text = text.split_whitespace().collect::<Vec<_>>().join(" ");
    if !text.bytes().all(|byte| byte == b' ' || byte.is_ascii_graphic()) {
        return Err(format!("{} is not a cron expression; {FIX}", quoted(&text)));
    }
    // The library would take the first of six for the second, so a stray `*` would run it hourly.
    if let count @ 6.. = text.split(' ').count() {
        return Err(format!("{} has {count} fields, not 5; {FIX}", quoted(&text)));
    }
    check_steps(&text)?;
    let cron = cron(&text).map_err(|cause| format!("{cause}; {FIX}"))?;
    match (Schedule { cron, zone: TimeZone::UTC }).first_after(UnixMillis(0)) {
        Some(_) => Ok(text),
        None => Err(format!("{} names a day that never comes; {FIX}", quoted(&text))),
    }
}

/// A step begins again with its field, so `*/90` minutes would mean every hour.
fn check_steps(cron: &str) -> Result<(), String> {
    const FIELDS: [(&str, u32, &str); 5] = [
        ("minutes", 60, "hour"),
        ("hours", 24, "day"),
        ("days", 31, "month"),
        ("months", 12, "year"),
        ("days", 7, "week"),
    ];
    for (field, (unit, most, cycle)) in cron.split(' ').zip(FIELDS) {
        let mut steps = field.split(',').filter_map(|it| it.split_once('/')?.1.parse().ok());
        if let Some(step) = steps.find(|step: &u32| *step > most) {
            return Err(format!(
                "a step of {step} {unit} would begin again each {cycle}; \
                 write a step of at most {most}, or list the times"
            ));
        }
    }
    Ok(())
}
