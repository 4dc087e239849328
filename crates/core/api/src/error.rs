//! The body of every answer that is not 2xx.

use tailbound_model::HostName;

bodies! {
    /// The body of every answer that is not 2xx.
    pub struct ErrorBody {
        /// What went wrong.
        pub error: Error,
    }

    /// What went wrong.
    pub struct Error {
        /// A stable word for programs, such as `refused`, `invalid_job` or `no_quorum`.
        pub code: String,
        /// The cause and the fix, for people. A refusal's message holds all its reasons.
        pub message: String,
        /// The field, parameter or header at fault.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub field: Option<String>,
        /// Why admission refused, by cause.
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        pub reasons: Vec<Reason>,
        /// What would fit instead.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub would_fit: Option<String>,
    }

    /// One cause that ruled hosts out.
    pub struct Reason {
        /// A stable word, such as `stale` or `no_headroom`.
        pub code: String,
        /// How many hosts it ruled out.
        pub hosts: u32,
        /// The one that came closest.
        pub closest: Option<HostName>,
        /// The cause with its numbers.
        pub message: String,
    }
}
