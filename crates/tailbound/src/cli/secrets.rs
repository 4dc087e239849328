//! `secret`.

use std::io::{self, IsTerminal, Read};

use tailbound_jobfile::limits::MAX_ENV_BYTES;
use tailbound_model::{JobRef, Secret};

use super::{Reading, Writing};
use crate::{
    failure::{Failure, Outcome},
    terminal::{BOLD, Text, say},
};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Store a secret, read from standard input. A byte-order mark and one final newline are dropped
    Set {
        /// The name that job files use, or TEAM/NAME
        name: JobRef,
        #[command(flatten)]
        writing: Writing,
    },
    /// List the secrets' names. No command shows a value
    List(Reading),
    /// Delete a secret
    Delete {
        /// Its name
        name: JobRef,
        #[command(flatten)]
        writing: Writing,
    },
}

impl Command {
    pub async fn run(self) -> Outcome {
        match self {
            Self::Set { name, writing } => {
                let session = writing.connect()?;
                let committed = session.client.set_secret(name.as_str(), read_secret()?).await?;
                session
                    .confirm(&committed, Text::styled(BOLD, format!("Stored the secret {name}")));
            }
            Self::List(reading) => {
                let session = reading.connect()?;
                let list = session.client.secrets().await?;
                session.show(list, |list| {
                    list.secrets.into_iter().for_each(|it| say(it.name.to_string()))
                });
            }
            Self::Delete { name, writing } => {
                let session = writing.connect()?;
                let committed = session.client.delete_secret(name.as_str()).await?;
                session
                    .confirm(&committed, Text::styled(BOLD, format!("Deleted the secret {name}")));
            }
        }
        Ok(())
    }
}

/// Never from an argument or the keyboard, where the process list or the screen would show it.
fn read_secret() -> Outcome<Secret> {
    const FIX: &str = "pipe the value in: tailbound secret set NAME < FILE";
    if io::stdin().is_terminal() {
        return Err(Failure::bad_input(FIX));
    }
    let mut bytes = Vec::new();
    (io::stdin().take(MAX_ENV_BYTES as u64 + 1).read_to_end(&mut bytes))
        .map_err(|cause| Failure::bad_input(format!("cannot read the secret: {cause}")))?;
    // A byte-order mark names the encoding, and is no part of the value.
    let (text, _, damaged) = encoding_rs::UTF_8.decode(&bytes);
    match text.strip_suffix("\r\n").or(text.strip_suffix('\n')).unwrap_or(&text) {
        "" => Err(Failure::bad_input(format!("the secret is empty; {FIX}"))),
        _ if bytes.len() > MAX_ENV_BYTES => {
            Err(Failure::bad_input(format!("a secret has at most {MAX_ENV_BYTES} bytes")))
        }
        _ if damaged => Err(Failure::bad_input(
            "the secret is not UTF-8 text; save it as UTF-8, or encode binary data with base64",
        )),
        value => Ok(Secret::new(value)),
    }
}
