//! Where a host's record of a task's requests falls short, with the cause and the cure.

use std::{fmt, net::SocketAddr};

use serde::{Deserialize, Serialize};
use tailbound_model::{JobId, TaskId};

/// Why more of a task's requests may be late or failed than its host has counted. A promise with a
/// doubt is never shown as holding. A doubt throttles nobody.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Doubt {
    /// Data arrives at its port, and neither replies nor spans have followed for seconds.
    Unanswered,
    /// It is timed by its spans, and its port shows more requests waiting past the target or failing.
    Overdue,
    /// Its requests share connections that cannot be read, and it sends no spans.
    Shared,
    /// Packets at its ports were lost, or there are too many connections to follow.
    LostPackets,
    /// It serves requests and sends no spans, and its agent may not read packets.
    NoPackets,
    /// It is busy and sends no spans, and nothing arrives at its ports.
    Unseen,
    /// More of its encrypted replies than its promise allows to fail have no span to say whether they were errors.
    Untraced,
    /// Its replies cannot be read and it sends no spans, so its times are known and its errors are not.
    Unread,
    /// It could not be seen what became of more of its requests than its promise allows to miss.
    Unknown,
    /// As [`Self::Unseen`], but it listens on them, so it may only have no clients yet.
    Unasked,
    /// Its spans stand in for its port, and its job promises more than the handler's time.
    HandlerOnly,
    /// It has more spans than its ports have requests.
    Surplus,
    /// Its spans count its requests, and it serves some and sends none.
    NoSpans,
}

const UNREAD: &str = "its replies are encrypted or of an unknown protocol, so Tailbound cannot tell \
                      which are errors, and counts only refusals, resets and silence as failures";
const READ_THEM: &str =
    "have it send OpenTelemetry spans, end TLS in front of it, or put the promise on its callers";

impl Doubt {
    /// Whether nothing trustworthy is measured, and not just a breach suspected.
    pub fn is_blind(self) -> bool {
        matches!(
            self,
            Self::Shared
                | Self::LostPackets
                | Self::NoPackets
                | Self::NoSpans
                | Self::Unseen
                | Self::Unasked
        )
    }

    /// Whether requests that count as good may have been errors.
    pub fn hides_errors(self) -> bool {
        matches!(self, Self::Unread | Self::Unknown | Self::Shared | Self::Untraced | Self::Surplus)
    }

    /// Whether something cannot be seen, and nothing suggests that it is bad.
    pub fn is_unexplained(self) -> bool {
        matches!(
            self,
            Self::Unread | Self::Unknown | Self::Untraced | Self::Surplus | Self::HandlerOnly
        )
    }

    /// What was seen, as a clause about the task.
    pub fn cause(self) -> &'static str {
        match self {
            Self::Unanswered => "requests wait at its port, and it has stopped answering",
            Self::Overdue => {
                "its port shows more requests waiting past the target, or failing, than its spans do"
            }
            Self::HandlerOnly => {
                "its requests are counted by their spans, which leave out refusals and the wait for \
                 a handler, because they are encrypted or its agent may not read packets"
            }
            Self::Surplus => "it has more spans than Tailbound counts requests at its ports",
            Self::NoSpans => "it is measured by its spans, and serves requests without sending any",
            Self::Shared => {
                "its requests share connections that cannot be read, as with HTTP/2 or pipelining \
                 over TLS, and it sends no spans, so they may be later than shown"
            }
            Self::LostPackets => {
                "its agent has lost packets or connections at its ports, so requests go uncounted"
            }
            Self::NoPackets => {
                "it serves requests and sends no spans, and its agent may not read packets"
            }
            Self::Unseen | Self::Unasked => {
                "it is busy, but sends no spans and gets no TCP requests at its ports"
            }
            Self::Untraced => {
                "it has fewer spans than encrypted replies, so some may be errors that go uncounted"
            }
            Self::Unread => UNREAD,
            Self::Unknown => {
                "Tailbound could not see what became of more of its requests than the promise \
                 allows to miss"
            }
        }
    }

    /// What its owner can do.
    pub fn cure(self) -> &'static str {
        match self {
            Self::Unanswered => "look for a hang in its logs, or give it a `live` check",
            Self::Overdue => {
                "give it more workers or replicas, or name its long polls in `spans.exclude`"
            }
            Self::Shared | Self::Unread => READ_THEM,
            Self::HandlerOnly => {
                "add `measure = \"spans\"` to its job file to promise the handler's time alone, or end \
                 TLS in front of it and run the agent as root"
            }
            Self::Surplus => {
                "name all its ports in `ports` and write its `spans` filter as paths, or add \
                 `measure = \"spans\"` to its job file"
            }
            Self::NoSpans => {
                "look for a hang, have it send OpenTelemetry spans, or remove `measure` from its job file"
            }
            Self::Unknown => {
                "promise a time that is under its clients' timeouts, have them reconnect, or look for \
                 a thread that keeps its host from receiving packets; or send spans and add \
                 `measure = \"spans\"` to its job file"
            }
            Self::LostPackets => "give the agent more CPU, or spread the traffic over more hosts",
            Self::NoPackets => {
                "run the agent as root or with CAP_NET_RAW, or have it send OpenTelemetry spans"
            }
            Self::Unseen => {
                "have it listen on PORT, name its port in `ports`, or have it send OpenTelemetry spans"
            }
            Self::Unasked => "if it serves in another way, have it send OpenTelemetry spans",
            Self::Untraced => {
                "give every request a span, refused ones too, or end TLS in front of it"
            }
        }
    }
}

impl fmt::Display for Doubt {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}: {}", self.cause(), self.cure())
    }
}

/// What a reader of a task's figures should know. It does not change a promise's state.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Caveat {
    /// As [`Doubt::Unread`], for a task that has no promise or a graver doubt.
    Encrypted,
    /// Its agent may not read packets, so its spans time its requests.
    NoPackets,
    /// Most of its late replies began on time, and then waited for an acknowledgement.
    Nagle,
    /// Most of its late requests look like long polls.
    LongPolls,
    /// This pattern of its `spans` filter has matched nothing.
    Unmatched(String),
    /// It exports logs or metrics, and its agent has nowhere to send them.
    TelemetryDropped,
    /// It listens on this port, and on none that its job declares.
    Undeclared(u16),
    /// Some of its telemetry has lately not reached its agent's collector.
    Unforwarded,
    /// Its agent may not read packets, and it listens on a port and has sent no span.
    Uncounted,
    /// This pattern of its `spans` filter has matched only spans, and its port counts its requests.
    SpanName(String),
}

impl Caveat {
    /// What was seen, as a clause about the task.
    pub fn cause(&self) -> String {
        match self {
            Self::Encrypted => UNREAD,
            Self::NoPackets => {
                "its agent may not read packets, so requests are timed by their spans, and \
                 Tailbound cannot see refusals or every wait before the handler"
            }
            Self::Uncounted => {
                "its agent may not read packets and it has sent no span, so any requests go uncounted"
            }
            Self::Nagle => {
                "its late replies start on time, and the rest waits for the client's \
                 acknowledgement (Nagle's algorithm), which no throttle can cure"
            }
            Self::LongPolls => {
                "most of its late requests take over a second while others are on time, as long polls do"
            }
            Self::SpanName(pattern) => {
                return format!(
                    "the pattern {pattern:?} in `spans` matches only spans, and its requests are \
                     counted at its port"
                );
            }
            Self::Undeclared(port) => {
                return format!(
                    "it listens on port {port}, which is not declared, so it is timed there but \
                     its endpoints lead nowhere"
                );
            }
            Self::Unmatched(pattern) => {
                return format!("the pattern {pattern:?} in `spans` matches no span or request");
            }
            Self::TelemetryDropped => {
                "its OTLP logs and metrics are rejected, for want of a collector"
            }
            Self::Unforwarded => {
                "some of its OTLP exports were not forwarded, because the collector refused them or \
                 was not keeping up"
            }
        }
        .into()
    }

    /// What its owner can do.
    pub fn cure(&self) -> &'static str {
        match self {
            Self::Encrypted => READ_THEM,
            Self::NoPackets => "run the agent as root or with CAP_NET_RAW",
            Self::Uncounted => Doubt::NoPackets.cure(),
            Self::Nagle => "set TCP_NODELAY on its sockets, or send headers and body in one write",
            Self::LongPolls => {
                "if they are, add `spans = { exclude = [\"/their/path\"] }` to its job file"
            }
            Self::SpanName(_) => {
                "write it as a path, such as \"GET /events\", or add `measure = \"spans\"` to its job file"
            }
            Self::Undeclared(_) => "have it listen on PORT, or name that port in `ports`",
            Self::Unmatched(_) => {
                "include or exclude a span's name, a path such as \"/events\" or \"GET /events\""
            }
            Self::TelemetryDropped => {
                "start the agent with --otlp-forward, or set OTEL_EXPORTER_OTLP_ENDPOINT in its `env`"
            }
            Self::Unforwarded => "see the agent's log, and the collector behind --otlp-forward",
        }
    }
}

impl fmt::Display for Caveat {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}: {}", self.cause(), self.cure())
    }
}

/// A caveat about one job's tasks on a host.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Remark {
    /// The job, of any class.
    pub job: JobId,
    /// What to know.
    pub caveat: Caveat,
}

/// Whom one committed task calls, by its connections and its spans.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Calls {
    /// The caller.
    pub task: TaskId,
    /// Its job.
    pub job: JobId,
    /// The far ends of the connections that it opened, those with the most first. A loopback
    /// address is on the caller's host.
    pub to: Vec<SocketAddr>,
    /// The names and ports of those that its spans give no address for.
    pub named: Vec<(String, u16)>,
}

impl Calls {
    /// The most addresses, and the most names, that are listed for one task.
    pub const MAX: usize = 16;
}
