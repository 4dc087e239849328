//! Answers what servers ask on behalf of their clients.

use std::sync::Arc;

use tailbound_hierarchy::{Answer, Asked, LogQuery, Question};
use tokio::sync::{Mutex, Semaphore, mpsc};

use crate::{exec::Sessions, folder::Folder, inspection::Inspector, logs};

/// The most that one log query returns.
const MAX_LOG_CHUNK: u64 = 1 << 20;
/// Further questions wait in the uplink, which refuses those that it has no room for.
const MAX_AT_ONCE: usize = 128;

pub async fn answer_all(
    folder: Folder,
    inspector: Inspector,
    sessions: Arc<Sessions>,
    mut questions: mpsc::Receiver<Asked>,
) {
    // Logs are read one at a time, which leaves threads for the agent's own work.
    let folder = Arc::new(Mutex::new(folder));
    let places = Arc::new(Semaphore::new(MAX_AT_ONCE));
    while let Some(Asked { question, reply }) = questions.recv().await {
        let place = places.clone().acquire_owned().await;
        let folder = folder.clone();
        let inspector = inspector.clone();
        let sessions = sessions.clone();
        tokio::spawn(async move {
            let answer = match question {
                Question::Usage(tasks) => Ok(Answer::Usage(inspector.usage(&tasks).await)),
                Question::Routes(tasks, period) => {
                    Ok(Answer::Routes(inspector.routes(&tasks, period)))
                }
                Question::Logs(query) => read_log(&*folder.lock().await, query).await,
                Question::Exec(query) => sessions
                    .answer(*query)
                    .await
                    .map(Answer::Exec)
                    .map_err(|error| format!("{error:#}")),
            };
            let _nobody_waits = reply.send(answer);
            drop(place);
        });
    }
}

async fn read_log(folder: &Folder, query: LogQuery) -> Result<Answer, String> {
    let (folder, limit) = (folder.clone(), u64::from(query.limit).min(MAX_LOG_CHUNK));
    let read = move || logs::answer(&folder, query.task, (query.log, query.from), limit);
    let chunk = tokio::task::spawn_blocking(read).await.unwrap_or_else(|error| Err(error.into()));
    chunk.map(Answer::Logs).map_err(|error| format!("cannot read the log: {error}"))
}
