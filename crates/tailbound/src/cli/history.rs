//! `history`.

use tailbound_client::api::{History, JobVersion, VersionCause, VersionState};
use tailbound_model::JobRef;

use super::Session;
use crate::{
    failure::Outcome,
    row,
    terminal::{
        BAD, DIM, GOOD, Table, Text, WARN, say,
        words::{self, or_blank},
    },
};

pub async fn run(session: &Session, job: &JobRef) -> Outcome {
    session.show(session.client.history(job.as_str()).await?, print);
    Ok(())
}

fn print(History { versions, .. }: History) {
    const HEADINGS: &[&str] =
        &["VERSION", "TIME", "BY", "CAUSE", "STATE", "TASKS", "RESTORABLE", "CHANGES"];
    Table::new(HEADINGS, versions.iter().map(version_row)).print();
    for JobVersion { version, reason, .. } in &versions {
        if let Some(reason) = reason {
            say(Text::styled(BAD, format!("\nVersion {version} failed"))
                .then(format!(": {reason}")));
        }
    }
}

fn version_row(version: &JobVersion) -> Vec<Text> {
    let style = match version.state {
        VersionState::Current => GOOD,
        VersionState::Canary | VersionState::Deploying | VersionState::Waiting => WARN,
        VersionState::Failed => BAD,
        VersionState::Stopped | VersionState::Superseded | VersionState::Abandoned => DIM,
    };
    let automatic = (version.cause == Some(VersionCause::Rollback)).then_some("(automatic)");
    let restores = or_blank(version.restores.map(|it| format!(" to {it}")));
    row![
        version.version,
        or_blank(version.time.map(words::time)),
        or_blank(version.token.as_deref().or(automatic)),
        or_blank(version.cause.map(words::name)) + &restores,
        Text::styled(style, words::name(version.state)),
        or_blank((version.tasks > 0).then_some(version.tasks)),
        or_blank(version.restorable.then_some("yes")),
        &version.changes,
    ]
}
