//! Tokens and secrets.

use std::collections::BTreeMap;

use tailbound_model::{SecretKey, TeamName};

bodies! {
    /// What an API token may do. Each role includes those before it.
    #[derive(Copy, Eq, PartialOrd, Ord)]
    #[serde(rename_all = "snake_case")]
    pub enum Role {
        /// Reads jobs, hosts, events, logs and metrics.
        Reader,
        /// Also submits and stops jobs, and sets secrets.
        Deployer,
        /// Also manages hosts, servers, tokens and backups.
        Admin,
    }

    /// What a joining node becomes.
    #[derive(Copy, Eq)]
    #[serde(rename_all = "snake_case")]
    pub enum NodeRole {
        /// A replica of the scheduler.
        Server,
        /// A relay.
        Relay,
        /// A host's agent.
        Agent,
        /// A gateway, which is given the certificates of all routes.
        Gateway,
    }

    /// The answer to `POST /v1/tokens` and `POST /v1/join-tokens`.
    pub struct IssuedToken {
        /// The token. It cannot be shown again.
        pub token: String,
        /// When it stops working.
        pub expires: Option<f64>,
    }

    /// The answer to `GET /v1/tokens`.
    pub struct TokenList {
        /// In order of name.
        pub tokens: Vec<TokenInfo>,
    }

    /// An API token, without its secret.
    pub struct TokenInfo {
        /// Its name.
        pub name: String,
        /// What it may do.
        pub role: Role,
        /// When it stops working.
        pub expires: Option<f64>,
        /// Whether it does not work for now, since it may have been revoked after a restored backup.
        #[serde(default)]
        pub suspended: bool,
        /// The team to which it is confined; absent if it acts for all.
        pub team: Option<TeamName>,
    }

    /// The answer to `GET /v1/secrets`. No route returns a secret's value.
    pub struct SecretList {
        /// In order of name.
        pub secrets: Vec<SecretInfo>,
    }

    /// A secret, without its value.
    pub struct SecretInfo {
        /// Its name.
        pub name: SecretKey,
    }
}

inputs! {
    /// The body of `POST /v1/tokens`.
    pub struct NewToken {
        /// Names the token in lists and events.
        pub name: String,
        /// What it may do.
        pub role: Role,
        /// How long it works; by default until it is revoked.
        pub ttl_seconds: Option<u64>,
        /// The team to which it is confined. By default that of the caller's token. If that acts for
        /// all teams, so does a new admin token, and any other is of the team `default`.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub team: Option<TeamName>,
        /// In place of `team`: it acts for every team.
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        pub all_teams: bool,
    }

    /// The body of `POST /v1/join-tokens`.
    pub struct NewJoinToken {
        /// What the joining node becomes.
        pub role: NodeRole,
        /// Binds the token to one node, which can then also use it to rejoin with an empty disk.
        /// With a final `*`, it is for every name that starts like this.
        pub name: Option<String>,
        /// For an agent: the labels that its host gets, and the only ones that it can have.
        #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
        pub labels: BTreeMap<String, String>,
        /// How long it works; by default an hour.
        pub ttl_seconds: Option<u64>,
    }

    /// The body of `POST /v1/revocations`.
    pub struct NewRevocation {
        /// The kind of node.
        pub role: NodeRole,
        /// Its name.
        pub name: String,
    }

    /// The body of `PUT /v1/secrets/NAME`.
    pub struct NewSecret {
        /// The value that tasks get.
        #[schemars(with = "String")]
        pub value: tailbound_model::Secret,
    }
}

impl std::fmt::Display for Role {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.pad(match self {
            Self::Reader => "reader",
            Self::Deployer => "deployer",
            Self::Admin => "admin",
        })
    }
}
