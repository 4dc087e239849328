//! The ways in which a request fails.

/// A request that did not succeed. Only after [`Error::Unknown`] may a write have been applied.
#[derive(Clone, Debug, thiserror::Error)]
pub enum Error {
    /// The client's own settings are wrong, and nothing was sent.
    #[error("{0}")]
    Invalid(String),
    /// The cluster answered with a 4xx status.
    #[error("{}", error.message)]
    Rejected {
        /// The HTTP status; 409 is a refusal by admission.
        status: u16,
        /// The cause.
        error: Box<tailbound_api::Error>,
    },
    /// No server could be reached, or none had a quorum.
    #[error("{0}")]
    Unavailable(String),
    /// A write reached a server, and no answer has settled it.
    #[error("the outcome is unknown: {cause}")]
    Unknown {
        /// Repeating the write with this idempotency key applies it at most once.
        key: String,
        /// What happened to the attempts.
        cause: String,
    },
}

impl Error {
    /// The HTTP status of a rejection.
    pub fn status(&self) -> Option<u16> {
        match self {
            Error::Rejected { status, .. } => Some(*status),
            _ => None,
        }
    }
}
