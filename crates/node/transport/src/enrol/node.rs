//! The command-line options and first steps that every kind of node shares.

use std::{fs, path::PathBuf, slice};

use anyhow::{Context, Result, bail, ensure};

use super::{JoinToken, JoinUrl, client::Servers, renew::renew_remotely};
use crate::{DataDir, Identity, NodeName, Role, clock, identity::Key};

/// Who a node is, where it keeps its state, and how it finds its cluster.
#[derive(Clone, Debug, clap::Args)]
pub struct NodeArgs {
    /// This node's name in the cluster [default: the name that it enrolled under, else the
    /// machine's host name]
    #[arg(long, env = "TAILBOUND_NAME")]
    pub name: Option<NodeName>,

    /// The folder for this node's keys and state
    #[arg(long, value_name = "DIR", env = "TAILBOUND_DATA_DIR")]
    pub data_dir: PathBuf,

    /// The API addresses of the cluster's servers, separated by commas
    #[arg(long, value_name = "URLS", env = "TAILBOUND_JOIN", value_delimiter = ',')]
    pub join: Vec<JoinUrl>,

    /// A file that holds a join token, read only if the node must enrol. The token may be given
    /// in TAILBOUND_JOIN_TOKEN instead, but not as an argument, which every user could read
    #[arg(long, value_name = "FILE", env = "TAILBOUND_JOIN_TOKEN_FILE")]
    pub join_token_file: Option<PathBuf>,
}

/// A node that is ready to connect.
#[derive(Clone, Debug)]
pub struct Node {
    /// Its key and certificate.
    pub identity: Identity,
    /// Its folder, locked.
    pub dir: DataDir,
}

impl NodeArgs {
    /// Starts a relay or an agent: locks its folder, loads its identity or joins the cluster, and
    /// renews its certificate in the background from then on.
    pub async fn enrol(&self, role: Role) -> Result<Node> {
        self.enrol_if(role, |_, _| Ok(())).await
    }

    /// As [`Self::enrol`], but a node that has to join does so only if `may_join` agrees.
    pub async fn enrol_if(
        &self,
        role: Role,
        may_join: impl FnOnce(&NodeName, &JoinToken) -> Result<()>,
    ) -> Result<Node> {
        let dir = DataDir::lock(&self.data_dir, role)?;
        let identity = self.load_or_join_if(&dir, role, &[], may_join).await?;
        tokio::spawn(crate::vital::task(renew_remotely(
            identity.clone(),
            dir.clone(),
            Vec::new(),
            self.join.clone(),
        )));
        tokio::spawn(crate::vital::task(identity.keep_mark(&dir)));
        Ok(Node { identity, dir })
    }

    /// The identity in `dir`, which needs no server, or else a new one from the cluster, which
    /// waits until a server answers. `addresses` are those of a server's API.
    pub async fn load_or_join(
        &self,
        dir: &DataDir,
        role: Role,
        addresses: &[String],
    ) -> Result<Identity> {
        self.load_or_join_if(dir, role, addresses, |_, _| Ok(())).await
    }

    async fn load_or_join_if(
        &self,
        dir: &DataDir,
        role: Role,
        addresses: &[String],
        may_join: impl FnOnce(&NodeName, &JoinToken) -> Result<()>,
    ) -> Result<Identity> {
        let (name, need) = match self.load(dir, role)? {
            None => (self.name_or_host_name()?, "this node has not enrolled yet"),
            // A server holds the authority, and renews even an expired certificate itself.
            Some(stored) if stored.expires() < clock::wall() && role != Role::Server => {
                (stored.name().clone(), "this node's certificate has expired")
            }
            Some(stored) => return Ok(stored),
        };
        let token = self.token().context(need)?;
        may_join(&name, &token)?;
        let servers = Servers::new(&self.join, token.anchor()).context(need)?;
        let key = Key::load_or_create(dir)?;
        let node = (role, slice::from_ref(&name));
        let identity = servers.join(&token, &key, node, addresses).await?.remove(0);
        identity.store(dir)?;
        tracing::info!("enrolled as {}", identity.peer());
        Ok(identity)
    }

    /// The identity in `dir`, if there is one. It is an error for it to be another node's.
    pub fn load(&self, dir: &DataDir, role: Role) -> Result<Option<Identity>> {
        let Some(stored) = Identity::load(dir)? else { return Ok(None) };
        let (folder, owner) = (dir.path().display(), stored.peer());
        ensure!(
            owner.role == role && self.name.as_ref().is_none_or(|name| *name == owner.name),
            "the data folder {folder} belongs to {owner}; give this node its own --data-dir"
        );
        if self.token().is_ok_and(|token| token.anchor() != *stored.0.trust.anchor) {
            bail!(
                "the data folder {folder} and the join token are from different clusters; move \
                 the folder aside to join the token's cluster, or leave the token out"
            );
        }
        Ok(Some(stored))
    }

    /// The name for a node that has none stored.
    pub fn name_or_host_name(&self) -> Result<NodeName> {
        match &self.name {
            Some(name) => Ok(name.clone()),
            None => (rustix::system::uname().nodename().to_string_lossy().parse())
                .context("the machine's host name cannot name a node; give --name"),
        }
    }

    /// The join token, from its file or the environment.
    pub fn token(&self) -> Result<JoinToken> {
        match &self.join_token_file {
            Some(path) => (fs::read_to_string(path).map_err(Into::into))
                .and_then(|text| text.parse())
                .with_context(|| format!("reading the join token in {}", path.display())),
            None => std::env::var("TAILBOUND_JOIN_TOKEN")
                .ok()
                .context("give a join token in --join-token-file or TAILBOUND_JOIN_TOKEN")?
                .parse(),
        }
    }
}
