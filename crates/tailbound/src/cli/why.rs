//! `why`.

use tailbound_client::api::{Why, WhyQuery};
use tailbound_model::{HostName, JobRef};

use super::{Session, events::event_line};
use crate::{
    failure::Outcome,
    terminal::{BOLD, DIM, Text, say, words::or_blank},
};

pub async fn run(session: &Session, job: &JobRef, host: Option<HostName>) -> Outcome {
    session.show(session.client.why(job.as_str(), WhyQuery { host }).await?, print_why);
    Ok(())
}

fn print_why(why: Why) {
    say(Text::styled(BOLD, why.summary));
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
