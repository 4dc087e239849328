//! The host controller: verdicts on windows, and what to throttle.
