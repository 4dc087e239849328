//! `why`.

use tailbound_client::api::{Why, WhyQuery};
use tailbound_model::{HostName, JobRef};

use super::{Session, events::event_line};
use crate::{
    failure::Outcome,
    terminal::{
        BOLD, DIM, Text, say,
        words::{self, grouped, or_blank},
    },
};

pub async fn run(session: &Session, job: &JobRef, host: Option<HostName>) -> Outcome {
    session.show(session.client.why(job.as_str(), WhyQuery { host }).await?, print_why);
    Ok(())
}

fn print_why(why: Why) {
    say(Text::styled(BOLD, why.summary));
    if let Some(it) = &why.incident
        && let Some(cause) = &it.cause
    {
        say(Text::styled(DIM, "\nLatest incident"));
        let (time, seconds) = (words::time(it.start as f64), it.end - it.start);
        let [requests, late, failed] = [it.requests, it.late, it.failed].map(grouped);
        say(format!(
            "  {time}, for {seconds} s: of {requests} requests, {late} were late and {failed} failed"
        ));
        say(format!("  likely cause ({}): {}", cause.kind.phrase(), cause.evidence));
    }
    if !why.findings.is_empty() {
        say(Text::styled(DIM, "\nNow"));
    }
    for finding in why.findings {
        let host = finding.host.filter(|host| !finding.message.contains(host.as_str()));
        say(format!("  {}{}", or_blank(host.map(|host| format!("{host}: "))), finding.message));
    }
    if !why.events.is_empty() {
        say(Text::styled(DIM, "\nRecently"));
    }
    for event in &why.events {
        say(Text::from("  ").then(event_line(event)));
    }
}
