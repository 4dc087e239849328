//! Typed names and identifiers.

use std::{borrow::Borrow, fmt, str::FromStr, sync::Arc};

use serde::{Deserialize, Serialize, de};

/// The longest DNS label, so that a name also works in certificates, paths and proxy rules.
const MAX_NAME_BYTES: usize = 63;

/// The team of everything that names no other.
pub const DEFAULT_TEAM: &str = "default";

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

/// `TEAM/NAME`, or the bare name in the default team, so that each key has one text.
fn check_key(text: &str) -> Result<Arc<str>, InvalidName> {
    match text.split_once('/') {
        None => check_name(text),
        Some((DEFAULT_TEAM, name)) => check_name(name),
        Some((team, name)) => check_name(team).and(check_name(name)).map(|_| text.into()),
    }
}

fn check_reference(text: &str) -> Result<Arc<str>, InvalidName> {
    check_key(text).map(|_| text.into())
}

/// Of two valid names.
fn join(team: &str, name: &str) -> Arc<str> {
    if team == DEFAULT_TEAM { name.into() } else { format!("{team}/{name}").into() }
}

/// Checks a name where it lies. Nearly every message has one, and a `String` on the way doubles its cost.
struct Checked(fn(&str) -> Result<Arc<str>, InvalidName>);

impl de::Visitor<'_> for Checked {
    type Value = Arc<str>;

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("a string")
    }

    fn visit_str<E: de::Error>(self, text: &str) -> Result<Arc<str>, E> {
        self.0(text).map_err(E::custom)
    }
}

macro_rules! name {
    ($(#[$doc:meta])* $name:ident, $check:ident) => {
        $(#[$doc])*
        #[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize)]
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
                $check(text).map(Self)
            }
        }

        impl TryFrom<String> for $name {
            type Error = InvalidName;

            fn try_from(text: String) -> Result<Self, InvalidName> {
                text.parse()
            }
        }

        impl<'de> Deserialize<'de> for $name {
            fn deserialize<D: de::Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
                from.deserialize_str(Checked($check)).map(Self)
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

macro_rules! key {
    ($(#[$doc:meta])* $name:ident) => {
        name! { $(#[$doc])* $name, check_key }

        impl $name {
            /// The team that owns it.
            pub fn team(&self) -> &str {
                Self::team_of(&self.0)
            }

            /// The team in the text of a key.
            pub fn team_of(key: &str) -> &str {
                key.split_once('/').map_or(DEFAULT_TEAM, |(team, _)| team)
            }

            /// Its name within the team.
            pub fn name(&self) -> &str {
                self.0.split_once('/').map_or(&self.0, |(_, name)| name)
            }
        }

        impl From<Name> for $name {
            /// The key of this name in the default team.
            fn from(name: Name) -> Self {
                Self(name.0)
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
    /// A name that a user chose, with no team in it.
    Name, check_name
}
name! {
    /// The name in a host's certificate.
    HostName, check_name
}
name! {
    /// A team's name.
    TeamName, check_name
}
name! {
    /// A job as someone wrote it: `TEAM/NAME`, or only the name for one of the writer's own team.
    JobRef, check_reference
}
key! {
    /// A job's team and name: `TEAM/NAME`, or only the name in the team `default`.
    JobKey
}
key! {
    /// A secret's team and name: `TEAM/NAME`, or only the name in the team `default`.
    SecretKey
}

impl HostName {
    const GATEWAY_SUFFIX: &str = "._gateway";

    /// The name under which the gateway with this name speaks to relays. It differs from that of a host
    /// on the same machine.
    pub fn of_gateway(&self) -> Result<Self, InvalidName> {
        format!("{self}{}", Self::GATEWAY_SUFFIX).parse()
    }

    /// Whether it came from [`Self::of_gateway`].
    pub fn is_gateway(&self) -> bool {
        self.0.ends_with(Self::GATEWAY_SUFFIX)
    }

    /// The name that [`Self::of_gateway`] made it from.
    pub fn gateway(&self) -> Option<&str> {
        self.0.strip_suffix(Self::GATEWAY_SUFFIX)
    }

    /// Words for the proxy that reports under this name.
    pub fn as_proxy(&self) -> String {
        match self.gateway() {
            Some(gateway) => format!("the gateway {gateway}"),
            None => format!("the router on {self}"),
        }
    }
}

impl Default for TeamName {
    fn default() -> Self {
        Self(DEFAULT_TEAM.into())
    }
}

impl JobRef {
    /// The team, if it is written out.
    pub fn team(&self) -> Option<&str> {
        self.0.split_once('/').map(|(team, _)| team)
    }

    /// The job that it means to someone of the team `own`.
    pub fn key_in(&self, own: &TeamName) -> JobKey {
        self.within(own.as_str())
    }

    fn within(&self, own: &str) -> JobKey {
        let (team, name) = self.0.split_once('/').unwrap_or((own, &self.0));
        JobKey(join(team, name))
    }
}

impl JobKey {
    /// The job `name` of `team`.
    pub fn new(team: &TeamName, name: &Name) -> Self {
        Self(join(team.as_str(), name.as_str()))
    }

    /// As [`Self::team`], to keep.
    pub fn team_name(&self) -> TeamName {
        TeamName(self.team().into())
    }

    /// The job that this one means by `other`.
    pub fn resolve(&self, other: &JobRef) -> JobKey {
        other.within(self.team())
    }

    /// The key of the secret that this job means by `name`, which is always its own team's.
    pub fn secret(&self, name: &str) -> SecretKey {
        SecretKey(join(self.team(), name))
    }

    /// The key as one component of a path. No name holds a `+`, so no two keys share one.
    pub fn file_name(&self) -> String {
        self.0.replace('/', "+")
    }

    /// The inverse of [`Self::file_name`].
    pub fn from_file_name(text: &str) -> Result<Self, InvalidName> {
        text.replacen('+', "/", 1).parse()
    }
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
            assert!(bad.parse::<Name>().is_err(), "{bad:?}");
        }
        for bad in ["/a", "a/", "a/b/c", "../a", "a/..", "a+b", "default/a/b"] {
            assert!(bad.parse::<JobKey>().is_err(), "{bad:?}");
        }
        assert_eq!("web-1.eu_a".parse::<HostName>().unwrap().as_str(), "web-1.eu_a");
    }

    #[test]
    fn two_teams_share_no_key_folder_or_secret_and_the_default_team_keeps_bare_names() {
        let [bare, default, pay] = ["db", "default/db", "pay/db"].map(|it| it.parse::<JobKey>());
        let (bare, pay) = (bare.unwrap(), pay.unwrap());
        assert_eq!(default.as_ref(), Ok(&bare));
        assert_eq!((bare.team(), bare.name(), &*bare.file_name()), ("default", "db", "db"));
        assert_eq!((pay.team(), pay.name(), &*pay.file_name()), ("pay", "db", "pay+db"));
        assert_eq!(JobKey::from_file_name("pay+db"), Ok(pay.clone()));
        assert_eq!([bare.secret("key").as_str(), pay.secret("key").as_str()], ["key", "pay/key"]);
        let meant = ["a", "default/a", "ads/a"].map(|it| pay.resolve(&it.parse().unwrap()));
        assert_eq!(meant.each_ref().map(JobKey::as_str), ["pay/a", "a", "ads/a"]);
    }
}
