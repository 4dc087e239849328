//! What a server makes of a host that it does not hear.

use std::collections::BTreeMap;

use tailbound_model::HostName;

/// The hosts that one server does not hear, or did not a moment ago.
pub type Absences = BTreeMap<HostName, Absence>;

/// Whose fault a silence is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Absence {
    /// Few hosts fell silent with it and it had a way to the server, so it is dead or cut off.
    Own,
    /// The fault may be the relays' or this server's, so its tasks may well be serving.
    Unclear,
    /// It has just been heard again.
    Over,
}
