//! Brings a laid-out cluster to the point where jobs can be placed.

use std::{
    fs,
    path::Path,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail, ensure};
use tailbound_client::{
    Client,
    api::{NewJoinToken, NewRevocation, NodeRole},
};
use tailbound_model::{MAX_MEASUREMENT_AGE, Secret};
use tailbound_transport::write_private;

use crate::{
    Cluster, Config, Node, Role,
    layout::{HOLLOW, join_token_file, relay_token_file},
    process,
};

/// Generous, since thousands of hollow hosts may be enrolling on a busy machine.
const READY_TIMEOUT: Duration = Duration::from_secs(180);
const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// A node may have to rejoin at any time in the cluster's life. Each start renews the tokens.
const JOIN_TOKEN_LIFE: Duration = Duration::from_secs(30 * 86_400);

pub(crate) const CA_FILE: &str = "ca.pem";
/// A server leaves it in its folder when it is removed.
const REMOVED_FILE: &str = "removed";
const TOKEN_FILE: &str = "admin.token";

/// Founds the cluster on its first server unless that was done before, and gives the admin token.
pub(crate) async fn found(dir: &Path, first: &Node, servers: usize) -> Result<Secret> {
    if !dir.join(TOKEN_FILE).exists() {
        let argv = process::instead_of_joining(first, &["--init-only"]);
        let mut command = tokio::process::Command::from(process::command(first, &argv)?);
        command.env("TAILBOUND_EXPECT_SERVERS", servers.to_string());
        let status = command.kill_on_drop(true).status().await?;
        ensure!(status.success(), "founding the cluster failed:\n{}", process::log_tail(first));
        for file in [CA_FILE, TOKEN_FILE] {
            let contents = fs::read(first.data_dir.join(file))
                .with_context(|| format!("reading the first server's {file}"))?;
            write_private(&dir.join(file), &contents)?;
        }
    }
    Ok(Secret::new(fs::read_to_string(dir.join(TOKEN_FILE))?.trim()))
}

pub(crate) async fn start_nodes(cluster: &mut Cluster, config: &Config) -> Result<()> {
    let dir = cluster.dir().to_owned();
    let nodes = cluster.nodes().to_vec();
    let client = cluster.client().single_attempt();

    // Tokens need a quorum of the servers that are members already.
    let members = nodes.iter().filter(|node| {
        node.role == Role::Server
            && !node.data_dir.join(REMOVED_FILE).exists()
            && (node.name == nodes[0].name || join_token_file(&dir, &node.name).exists())
    });
    let members: Vec<&Node> = members.collect();
    match members[..] {
        // A founder that is told of other servers waits for them.
        [founder] => cluster.spawn_as(&founder.name, &process::instead_of_joining(founder, &[]))?,
        _ => members.iter().try_for_each(|node| cluster.spawn(&node.name))?,
    }
    let issue_all = async || {
        for node in &nodes {
            issue_join_token(&client, (node.role, &node.name), &join_token_file(&dir, &node.name))
                .await?;
            if node.role == Role::Hollow && config.synthetic_relays > 0 {
                let file = relay_token_file(&dir, &node.name);
                issue_join_token(&client, (Role::Relay, &node.name), &file).await?;
            }
        }
        Ok(())
    };
    let is_member = |node: &Node| members.iter().any(|member| member.name == node.name);
    let newcomers = nodes.iter().filter(|node| node.role == Role::Server && !is_member(node));
    // Until enough of them have joined, the cluster only issues tokens.
    wait(cluster, "a leader", issue_all).await?;
    for node in newcomers {
        if node.data_dir.exists() {
            cluster.wipe(&node.name)?;
        }
        cluster.spawn(&node.name)?;
    }
    start_relays(cluster, &client, config).await?;
    wait(cluster, "a majority of the servers", async || Ok(client.cluster().await.map(drop)?))
        .await?;
    let (servers, hosts) = (cluster.client().cluster().await?, cluster.client().hosts().await?);
    for node in &nodes {
        // One that was removed or forgotten holds a revoked certificate, so it enrols afresh.
        // Nothing lists the revoked gateways, which have nothing to lose.
        let is_known = match node.role {
            Role::Server if !is_member(node) => continue,
            Role::Server => servers.members.iter().any(|it| it.name.as_str() == node.name),
            Role::Agent => hosts.hosts.iter().any(|it| it.name.as_str() == node.name),
            Role::Relay => continue,
            Role::Gateway => false,
            Role::Hollow => true,
        };
        if !is_known && (node.role == Role::Server || node.data_dir.join("tls").exists()) {
            cluster.wipe(&node.name)?;
        }
        if !is_known || !is_member(node) {
            cluster.spawn(&node.name)?;
        }
    }
    wait(cluster, "the servers to join", async || servers_vote(&client, config.servers).await)
        .await?;
    let leader = cluster.client_of(&cluster.leader().await?);
    for node in nodes.iter().filter(|node| node.role == Role::Gateway) {
        let has_routes = async || Ok(fs::metadata(node.data_dir.join("routes")).map(drop)?);
        wait(cluster, "the gateways to get their routes", has_routes).await?;
    }
    wait(cluster, "the hosts to report", async || hosts_report(&leader, config).await).await
}

/// Servers that have all restarted wait for their relays, also for those that this start leaves out.
async fn start_relays(cluster: &mut Cluster, client: &Client, config: &Config) -> Result<()> {
    for node in cluster.nodes().to_vec().iter().filter(|node| node.role == Role::Relay) {
        // Nothing lists the revoked ones, so each enrols afresh.
        if node.data_dir.join("tls").exists() {
            cluster.wipe(&node.name)?;
        }
        cluster.spawn(&node.name)?;
    }
    for (level, count) in [("relay", config.relays), ("top-relay", config.top_relays)] {
        for number in count + 1.. {
            let node = NewRevocation { role: NodeRole::Relay, name: format!("{level}-{number}") };
            let token = join_token_file(cluster.dir(), &node.name);
            if !token.exists() {
                break;
            }
            let revoke = async || Ok(client.revoke_node(&node).await.map(drop)?);
            wait(cluster, "a relay that is left out to be revoked", revoke).await?;
            fs::remove_file(token)?;
        }
    }
    Ok(())
}

async fn issue_join_token(client: &Client, (kind, name): (Role, &str), file: &Path) -> Result<()> {
    let (role, name) = match kind {
        Role::Server => (NodeRole::Server, name.into()),
        Role::Relay => (NodeRole::Relay, name.into()),
        Role::Agent => (NodeRole::Agent, name.into()),
        Role::Gateway => (NodeRole::Gateway, name.into()),
        Role::Hollow => (NodeRole::Agent, format!("{HOLLOW}-*")),
    };
    // All of a local cluster's jobs are one person's.
    let (key, value) = tailbound_wire::SECRETS_WITHOUT_ROOT;
    let permit = (kind == Role::Agent && !rustix::process::geteuid().is_root())
        .then(|| (key.into(), value.into()));
    let ttl_seconds = Some(JOIN_TOKEN_LIFE.as_secs());
    let issued = client
        .create_join_token(&NewJoinToken {
            role,
            name: Some(name),
            labels: permit.into_iter().collect(),
            ttl_seconds,
        })
        .await?;
    fs::create_dir_all(file.parent().expect("it is in a folder"))?;
    Ok(write_private(file, issued.token.as_bytes())?)
}

async fn servers_vote(client: &Client, servers: usize) -> Result<()> {
    let voters = client.cluster().await?.members.iter().filter(|member| member.voter).count();
    ensure!(voters >= servers, "{voters} of {servers} servers vote");
    Ok(())
}

/// Asks the leader, since its view of the measurements is the one that admission uses.
async fn hosts_report(leader: &Client, config: &Config) -> Result<()> {
    let hosts = leader.hosts().await?.hosts;
    // With time to spare, so that a job submitted at once still finds them fresh.
    let fresh_ms = MAX_MEASUREMENT_AGE.as_millis() as u64 - 500;
    let is_fresh = |age: Option<u64>| age.is_some_and(|age| age <= fresh_ms);
    let fresh = hosts.iter().filter(|host| is_fresh(host.measurement_age_ms)).count();
    let wanted = config.hosts + config.hollow;
    ensure!(fresh >= wanted, "the leader has fresh measurements of {fresh} of {wanted} hosts");
    Ok(())
}

async fn wait(
    cluster: &mut Cluster,
    what: &str,
    check: impl AsyncFn() -> Result<()>,
) -> Result<()> {
    let deadline = Instant::now() + READY_TIMEOUT;
    while let Err(cause) = check().await {
        if let Some((node, status)) = cluster.reap().pop() {
            bail!("{} ended ({status}); its log ends:\n{}", node.name, process::log_tail(&node));
        }
        if Instant::now() >= deadline {
            let log = |node: &Node| format!("\n--- {}\n{}", node.name, process::log_tail(node));
            let logs = String::from_iter(cluster.nodes().iter().map(log));
            bail!("gave up waiting for {what}: {cause:#}{logs}");
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
    Ok(())
}
