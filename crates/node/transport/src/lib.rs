//! Mutual TLS, enrolment and framed connections between nodes.
