//! Typed names and identifiers.

use std::{borrow::Borrow, fmt, str::FromStr, sync::Arc};

use serde::{Deserialize, Serialize};

/// The longest DNS label, so that a name also works in certificates, paths and proxy rules.
const MAX_NAME_BYTES: usize = 63;

/// A name that breaks the naming rule.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct InvalidName(String);

impl fmt::Display for InvalidName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            f,
            "{:?} is not a valid name; use 1 to {MAX_NAME_BYTES} ASCII letters, digits, '-', '_' \
             or '.', starting with a letter or digit",
            self.0
        )
    }
}

impl std::error::Error for InvalidName {}

fn check_name(text: &str) -> Result<Arc<str>, InvalidName> {
    let valid = text.len() <= MAX_NAME_BYTES
        && text.starts_with(|first: char| first.is_ascii_alphanumeric())
        && text.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte));
    if valid { Ok(text.into()) } else { Err(InvalidName(text.chars().take(80).collect())) }
}

macro_rules! name {
    ($(#[$doc:meta])* $name:ident) => {
        $(#[$doc])*
        #[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        #[derive(schemars::JsonSchema)]
        #[serde(try_from = "String")]
        pub struct $name(Arc<str>);

        impl $name {
            /// The name as text.
            pub fn as_str(&self) -> &str {
                &self.0
            }
        }

        impl FromStr for $name {
            type Err = InvalidName;

            fn from_str(text: &str) -> Result<Self, InvalidName> {
                check_name(text).map(Self)
            }
        }

        impl TryFrom<String> for $name {
            type Error = InvalidName;

            fn try_from(text: String) -> Result<Self, InvalidName> {
                text.parse()
            }
        }

        impl Borrow<str> for $name {
            fn borrow(&self) -> &str {
                &self.0
            }
        }

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                f.pad(&self.0)
            }
        }
    };
}

macro_rules! id {
    ($(#[$doc:meta])* $name:ident) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        #[derive(schemars::JsonSchema)]
        pub struct $name(pub u64);

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(f)
            }
        }
    };
}

name! {
    /// The name that a job's owner chose.
    JobName
}
name! {
    /// The name in a host's certificate.
    HostName
}
id! {
    /// A job, across all its versions. Never reused.
    JobId
}
id! {
    /// One placement of one replica or batch task. A replacement or retry gets a new one.
    TaskId
}
id! {
    /// Drawn at random at each start of a node, so that messages from before a restart stand out.
    Incarnation
}

/// A position in the cluster's history. A restore starts a new epoch, which fences the old cluster.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Version {
    /// Rises with each restore from a backup.
    pub epoch: u64,
    /// The log index within the epoch.
    pub index: u64,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn names_cannot_escape_a_folder_or_a_header() {
        for bad in ["", "..", "a/b", "a b", "a\n", "-a", &"a".repeat(64)] {
            assert!(bad.parse::<JobName>().is_err(), "{bad:?}");
        }
        assert_eq!("web-1.eu_a".parse::<HostName>().unwrap().as_str(), "web-1.eu_a");
    }
}
