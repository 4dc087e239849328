//! Reads job files and their JSON form.
//!
//! Both syntaxes become one `tree` of values that remember where they were written, and `read`
//! turns that into a [`JobSpec`]. The client and the server therefore accept the same jobs, with
//! the same errors.

mod error;
mod fields;
pub mod limits;
mod promise;
mod quantity;
mod read;
mod render;
mod strays;
mod syntax;
mod template;
mod tree;

use tailbound_model::{JobName, JobSpec};

pub use error::{Error, Location};
pub use fields::schema;
pub use promise::parse_rate;
pub use quantity::{parse_duration, parse_memory};
pub use render::{Change, diff, to_json};
pub use template::{port_variable, volume_variable};

use crate::tree::Node;

/// Reads a job file: JSON if it starts with `{` or with one of JSON's comments, else TOML.
pub fn parse(file: impl AsRef<[u8]>) -> Result<JobSpec, Error> {
    let text = syntax::decode(file.as_ref())?;
    let is_json = text.trim_start().starts_with(['{', '/']);
    read_text(&text, if is_json { syntax::json } else { syntax::toml }, None)
}

/// Reads a TOML job file.
pub fn from_toml(text: &str) -> Result<JobSpec, Error> {
    read_text(&syntax::decode(text.as_bytes())?, syntax::toml, None)
}

/// Reads the body of a request. It may leave out a name that the URL gives, but not contradict it.
pub fn from_json(body: &[u8], name_in_url: Option<&JobName>) -> Result<JobSpec, Error> {
    read_text(&syntax::decode(body)?, syntax::json, name_in_url)
}

fn read_text(
    text: &str,
    syntax: fn(&str) -> Result<Node, Error>,
    name_in_url: Option<&JobName>,
) -> Result<JobSpec, Error> {
    let read = |root| {
        let job = read::job(&root, name_in_url)?;
        strays::check(&root, text).map(|()| job)
    };
    syntax(text).and_then(read).map_err(|error| error.locate(text))
}
