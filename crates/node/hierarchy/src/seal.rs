//! Assignments pass through relays under a server's signature, so that no relay can start or stop a task.
//!
//! A sealed message is for one start of one host, and a host never goes back to an older version. So
//! repeating one does nothing.

use std::io;

use anyhow::{Result, bail};
use tailbound_feed::{Down, ToHost};
use tailbound_model::{HostName, Incarnation};
use tailbound_transport::{Identity, Verifier};

const PURPOSE: &str = "tailbound: an assignment";

fn needs_seal(message: &ToHost) -> bool {
    matches!(message, ToHost::Assignment(_) | ToHost::Diff(_))
}

/// Seals `down` if it needs that.
pub fn seal(server: &Identity, down: Down) -> io::Result<Down> {
    let sealed = |host: &HostName, start: Incarnation, message: &ToHost| -> Result<_> {
        let body = postcard::to_stdvec(message)?;
        let signature = postcard::to_stdvec(&server.sign(&(PURPOSE, host, start, &body))?)?;
        Ok(ToHost::Sealed { body: body.into(), signature: signature.into() })
    };
    match down {
        Down::Host(host, start, message) if needs_seal(&message) => {
            let message = sealed(&host, start, &message).map_err(io::Error::other)?;
            Ok(Down::Host(host, start, message))
        }
        other => Ok(other),
    }
}

/// Undoes [`seal`], and refuses what lacks a seal that it needs.
pub(crate) fn open(own: &Identity, verifier: &mut Verifier, down: Down) -> Result<Down> {
    match down {
        Down::Host(host, start, ToHost::Sealed { body, signature }) => {
            verifier.check(
                own,
                &(PURPOSE, &host, start, &body),
                postcard::from_bytes(&signature)?,
            )?;
            Ok(Down::Host(host, start, postcard::from_bytes(&body)?))
        }
        Down::Host(.., message) if needs_seal(&message) => bail!("it is not signed"),
        other => Ok(other),
    }
}
