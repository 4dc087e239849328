//! `events`, once or as they happen.

use tailbound_client::api::{Event, EventQuery};
use tailbound_model::{HostName, JobRef, Memory};

use super::{Reading, follow::outlast_outages, moment};
use crate::{
    failure::Outcome,
    terminal::{self, BOLD, DIM, Text, note, say, say_json, say_json_line, words},
};

const EVENTS_SHOWN: usize = 50;
const EVENT_WAIT_SECONDS: u64 = 10;

#[derive(clap::Args)]
pub struct Events {
    /// Only this job's events
    #[arg(long)]
    job: Option<JobRef>,
    /// Only this host's events
    #[arg(long)]
    host: Option<HostName>,
    /// Every event after this sequence number
    #[arg(long, value_name = "SEQUENCE", conflicts_with = "last")]
    after: Option<u64>,
    /// Every event since then: a length of time ago such as 2h, or a UTC date or time
    #[arg(long, value_name = "WHEN", value_parser = moment::parse, allow_hyphen_values = true)]
    since: Option<f64>,
    /// Only the newest N [default: 50, or with --json all that are kept]
    #[arg(long, short = 'n', value_name = "N")]
    last: Option<usize>,
    /// Keep printing new events; with --json, one on each line
    #[arg(long, short)]
    follow: bool,
    #[command(flatten)]
    reading: Reading,
}

impl Events {
    pub async fn run(self) -> Outcome {
        let mut session = self.reading.connect()?;
        let whole = self.after.is_some() || self.since.is_some() || (session.json && !self.follow);
        let last = self.last.or((!whole).then_some(EVENTS_SHOWN));
        let filter = EventQuery {
            job: session.select(self.job.as_ref()),
            host: self.host,
            since: self.since,
            ..EventQuery::default()
        };
        let mut list =
            session.client.events(EventQuery { after: self.after, last, ..filter.clone() }).await?;
        if let Some(since) = self.since {
            let oldest = EventQuery { limit: Some(1), ..EventQuery::default() };
            // A team does not see every event, so only an expired cursor tells that some are gone.
            let first =
                session.client.events(EventQuery { after: Some(0), ..oldest.clone() }).await;
            let some_are_gone = first.is_err_and(|error| error.status() == Some(410));
            let oldest = session.client.events(oldest).await?.events.pop();
            if let Some(oldest) = oldest.filter(|it| some_are_gone && it.time > since) {
                note(format!("Events before {} are no longer kept.", words::time(oldest.time)));
            }
        }
        if session.json && !self.follow {
            say_json(&list);
            return Ok(());
        }
        if list.events.is_empty() && !self.follow {
            note("No such events are kept.");
        }
        loop {
            for event in &list.events {
                if session.json { say_json_line(event) } else { say(event_line(event)) }
            }
            if !self.follow || terminal::is_closed() {
                return Ok(());
            }
            let (after, wait) = (Some(list.cursor), Some(EVENT_WAIT_SECONDS));
            let query = EventQuery { after, wait, ..filter.clone() };
            list = outlast_outages(async || session.client.events(query.clone()).await).await?;
        }
    }
}

pub fn event_line(event: &Event) -> Text {
    let subject = [
        event.job.as_ref().map(ToString::to_string),
        event.task.map(|task| format!("task {task}")),
        event.host.as_ref().map(|host| format!("on {host}")),
        event.cpu.zip(event.memory).map(|(cpu, memory)| match event.kind.as_str() {
            "reserved" if cpu == 0.0 && memory == 0 => "(in an old replica's room)".to_owned(),
            _ => format!("({} cpu, {})", words::cores(cpu), Memory(memory)),
        }),
        event.token.as_ref().map(|token| format!("by token {token}")),
    ];
    let subject = subject.into_iter().flatten().collect::<Vec<_>>().join(" ");
    let reason = event.reason.as_ref().filter(|reason| !reason.is_empty());
    let reason = reason.map(|reason| format!(": {}", reason.replace('\n', "\n    ")));
    Text::styled(DIM, words::time(event.time))
        .then(Text::styled(BOLD, format!("  {:<14} ", event.kind)))
        .then(subject)
        .then(words::or_blank(reason))
}
