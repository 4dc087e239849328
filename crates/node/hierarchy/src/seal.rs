//! Assignments pass through relays under a server's signature, so that no relay can start or stop a task.
//!
//! A sealed message is for one start of one host, and a host never goes back to an older version. So
//! repeating one does nothing.

use std::io;

use anyhow::{Result, bail};
use bytes::Bytes;
use serde::Serialize;
use tailbound_feed::{Down, ToHost};
use tailbound_model::{HostName, Incarnation};
use tailbound_transport::{Identity, Verifier};

const PURPOSE: &str = "tailbound: an assignment";

fn needs_seal(message: &ToHost) -> bool {
    matches!(message, ToHost::Assignment(_) | ToHost::Diff(_) | ToHost::Piece(_))
}

/// Seals `down` if it needs that.
pub fn seal(server: &Identity, down: Down) -> io::Result<Down> {
    match down {
        Down::Host(host, start, message) if needs_seal(&message) => {
            seal_encoded(server, host, start, encode(&message)?)
        }
        other => Ok(other),
    }
}

pub(crate) fn encode(message: &impl Serialize) -> io::Result<Bytes> {
    postcard::to_stdvec(message).map(Bytes::from).map_err(io::Error::other)
}

/// Seals a message that [`encode`] gave.
pub(crate) fn seal_encoded(
    server: &Identity,
    host: HostName,
    start: Incarnation,
    body: Bytes,
) -> io::Result<Down> {
    let signature = server.sign(&(PURPOSE, &host, start, &body)).map_err(io::Error::other)?;
    Ok(Down::Host(host, start, ToHost::Sealed { body, signature: encode(&signature)? }))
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
