//! Reads what releases 0.1 to 0.3 stored. They encoded fields by position, in disk formats 1 to 3.
//!
//! Each server's snapshot ends at another log entry. If the entries after it were replayed by today's
//! rules, the servers would disagree, and would hand out other task ids than the hosts hold. So
//! `format1` and `format3` are frozen copies of the types and rules of their time. **Never change what
//! they do.** The `model`, `wire` and `ledger` crates explain the types of the same names.
//!
//! What the frozen code reads is handed to today's types by the names of its fields:
//!
//! - A **new field** that is an `Option` or has `#[serde(default)]` needs nothing here. Any other
//!   gets its value in `convert.rs`.
//! - A field that is **renamed, removed or redesigned,** or whose default is wrong for old data, is
//!   converted in `convert.rs`. The tests on stored data fail until it is.

pub mod agent;
mod convert;
mod format1;
mod format3;
pub mod history;
pub mod server;
mod stored;
mod tree;
mod volumes;

pub use stored::Stored;
pub use tree::Error;
use tree::{carry_over, try_carry_over};

/// `spec` as release 0.1 had it, unless it uses something newer. An idempotency key stands for that
/// form of its job, and keys outlive an upgrade.
pub fn job_of_format_1(spec: &tailbound_model::JobSpec) -> Option<impl serde::Serialize + use<>> {
    let then: format1::model::JobSpec = try_carry_over(spec).ok()?;
    let again: tailbound_model::JobSpec = tree::hand_over(&then, convert::job_spec).ok()?;
    (again == *spec).then_some(then)
}
