//! Whose fault an error of PostgreSQL's is, by its SQLSTATE.

use super::Blame;

/// The code of a query that was cancelled: by its caller, by an operator or by a timeout.
pub(super) const CANCELLED: &[u8] = b"57014";

/// The classes that are the service's: a connection, a deadlock or conflict, its resources, a lock
/// that was not had, an operator's act, its system, a snapshot, its settings, a foreign table and a bug.
const SERVICES: &str = "08 40 53 55P03 57 58 72 F0 HV XX";
/// Those that blame the caller, as a 404 does: its data, a constraint, its transaction's state, its
/// login, its names, its syntax, a limit that it passed and what its functions raise.
const CALLERS: &str = "0A 0B 0F 0L 0P 0Z 20 21 22 23 24 25 26 27 28 2B 2D 2F 34 3B 3D 3F 42 44 P0 \
     54001 54011 54023 55006 55P02 55P04";

/// `None` for a code that is not known, such as an application's own, or that both sides can cause:
/// 54000 is also a database that has stopped writes, and 55000 one that takes no connections.
pub(super) fn blame(code: &[u8]) -> Option<Blame> {
    let fits = |classes: &str| classes.split(' ').any(|class| code.starts_with(class.as_bytes()));
    if fits(SERVICES) { Some(Blame::Service) } else { fits(CALLERS).then_some(Blame::Caller) }
}
