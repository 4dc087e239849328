//! Reads job files and their JSON form.
//!
//! Both syntaxes become one `tree` of values that remember where they were written, and `read`
//! turns that into a [`JobSpec`]. The client and the server therefore accept the same jobs, with
//! the same errors.

mod calling;
mod error;
mod expose;
mod fetch;
mod fields;
mod files;
pub mod limits;
mod local;
mod mistakes;
mod mounts;
mod promise;
mod quantity;
mod read;
mod render;
mod schedule;
mod strays;
mod syntax;
mod template;
mod tree;
mod variables;

use tailbound_model::{JobKey, JobSpec, TeamName};

pub use calling::{address_parts, address_variable};
pub use error::{Error, Location};
pub use fields::schema;
pub use files::ReadFile;
pub use local::{Completed, complete};
pub use mistakes::{likely_mistakes, meant_job};
pub use mounts::mount_point;
pub use promise::{parse_promise, parse_rate};
pub use quantity::{
    parse_count, parse_cpu_quota, parse_duration, parse_memory, parse_memory_quota,
};
pub use render::{Change, diff, summarise_diff, to_json};
pub use schedule::Schedule;
pub use template::{port_variable, secret_variable, volume_variable};
pub use variables::{Filled, parse_setting};

use crate::tree::Node;

/// Reads a job file: JSON if it starts with `{` or with one of JSON's comments, else TOML.
pub fn parse(file: impl AsRef<[u8]>) -> Result<JobSpec, Error> {
    let text = syntax::decode(file.as_ref())?;
    read_text(&text, syntax_of(&text), None)
}

/// The `team` that a job file or a request's body gives, if it gives a valid one.
pub fn team_in(file: impl AsRef<[u8]>) -> Option<TeamName> {
    let text = syntax::decode(file.as_ref()).ok()?;
    let root = syntax_of(&text)(&text).ok()?;
    root.fields(fields::JOB).ok()?.get("team")?.parse(str::parse::<TeamName>).ok()
}

fn syntax_of(text: &str) -> fn(&str) -> Result<Node, Error> {
    if text.trim_start().starts_with(['{', '/']) { syntax::json } else { syntax::toml }
}

/// Reads a TOML job file.
pub fn from_toml(text: &str) -> Result<JobSpec, Error> {
    read_text(&syntax::decode(text.as_bytes())?, syntax::toml, None)
}

/// Reads the body of a request. It may leave out a name that the URL gives, but not contradict it.
pub fn from_json(body: &[u8], name_in_url: Option<&JobKey>) -> Result<JobSpec, Error> {
    read_text(&syntax::decode(body)?, syntax::json, name_in_url)
}

fn read_text(
    text: &str,
    syntax: fn(&str) -> Result<Node, Error>,
    name_in_url: Option<&JobKey>,
) -> Result<JobSpec, Error> {
    let read = |root| {
        let job = read::job(&root, name_in_url)?;
        strays::check(&root, text).map(|()| job)
    };
    syntax(text).and_then(read).map_err(|error| error.locate(text))
}
