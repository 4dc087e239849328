//! The events, each with its services and what counts as having the right replicas again.

use std::{collections::BTreeSet, fmt, time::Duration};

use anyhow::Result;
use clap::ValueEnum;
use tokio::time::sleep;

use crate::{
    service::Service,
    stage::{HOSTS, Recovery, Stage, zone_of},
};

/// Such a replica serves at most 100 requests a second.
const FOUR_WORKERS: &str = "'--workers=4'";
const USUAL: Duration = Duration::from_millis(40);
const SLOW: Duration = Duration::from_millis(340);
/// The seconds for which trouble lasts, where its end is the event.
const SPELL: u64 = 40;

#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
pub enum Event {
    /// Traffic doubles, to a fifth more than the replicas can serve.
    Surge,
    /// The same for two services that share their hosts.
    Neighbours,
    /// A third of the hosts die, with the leader and a relay.
    LostZone,
    /// One of three replicas' hosts dies, and two are too few.
    DeadHost,
    /// A host dies with a promise's only replica and one of an older job. There is room for one of them.
    ScarceRoom,
    /// A host's link is down for 8 s in every 12.
    FlappingHost,
    /// A tenth of a host's packets are lost, each way.
    LossyHost,
    /// Every request on a host takes 300 ms longer.
    SlowHost,
    /// The other hosts' routers cannot reach a host, though its relays and outside clients can.
    UnreachableHost,
    /// A zone returns, after its replicas were piled on the other hosts.
    ReturningZone,
    /// A surge ends.
    TrafficFalls,
    /// A dependency recovers, which was slow while traffic rose.
    DependencyRecovers,
}

impl fmt::Display for Event {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(self.to_possible_value().expect("none is skipped").get_name())
    }
}

fn promise(rate: f64, more: &str) -> String {
    format!("promise = 'p99 under 200 ms at {rate} rps'\n{more}")
}

impl Event {
    pub async fn stage(self, stage: &mut Stage) -> Result<Recovery> {
        match self {
            Self::Surge | Self::TrafficFalls => self.surge(stage, &["web"]).await,
            Self::Neighbours => self.surge(stage, &["cart", "search"]).await,
            Self::DeadHost => dead_host(stage).await,
            Self::ScarceRoom => scarce_room(stage).await,
            Self::DependencyRecovers => slow_dependency(stage).await,
            Self::LostZone
            | Self::ReturningZone
            | Self::FlappingHost
            | Self::LossyHost
            | Self::UnreachableHost
            | Self::SlowHost => self.strike_hosts(stage).await,
        }
    }

    async fn surge(self, stage: &mut Stage, names: &[&str]) -> Result<Recovery> {
        let (rate, mut services) = (60.0 * HOSTS as f64, Vec::new());
        for name in names {
            let fields = promise(rate, "max_replicas = 18\nmemory = '96MiB'");
            services.push(stage.deploy(name, HOSTS, FOUR_WORKERS, &fields).await?);
        }
        services.iter().for_each(|it| it.send(rate));
        stage.warm_up().await?;
        services.iter().for_each(|it| it.send(rate));
        if self != Self::TrafficFalls {
            // So many are four fifths busy.
            return stage.watch(|_| Ok(services.iter().all(|it| it.hosts().len() >= 9))).await;
        }
        sleep(Duration::from_secs(SPELL)).await;
        services.iter().for_each(Service::ebb);
        stage.watch(|_| Ok(services.iter().all(|it| it.hosts().len() == HOSTS))).await
    }

    /// One service is on every host. The fault strikes where another has its only replica.
    async fn strike_hosts(self, stage: &mut Stage) -> Result<Recovery> {
        let web = stage
            .deploy("web", HOSTS, "", &promise(180.0, "spread = 'site'\nmemory = '96MiB'"))
            .await?;
        let solo = stage.deploy("solo", 1, "", &promise(30.0, "memory = '96MiB'")).await?;
        if self == Self::UnreachableHost {
            stage.call_from_every_host("web").await?;
        }
        web.send(180.0);
        solo.send(30.0);
        stage.warm_up().await?;
        let (network, mut struck) = (&stage.network, solo.hosts());
        if matches!(self, Self::LostZone | Self::ReturningZone) {
            struck = zone_of(&struck[0]);
        }
        let have_left = || web.has_left(&struck, HOSTS) && solo.has_left(&struck, 1);
        if matches!(self, Self::UnreachableHost | Self::LossyHost | Self::SlowHost) {
            stage.impair(&struck);
        }
        match self {
            Self::LostZone => {
                stage.cut_off(&[&struck[..], &[stage.leader.clone(), "relay-1".into()]].concat())?
            }
            Self::UnreachableHost => {
                let mut others = web.hosts();
                others.retain(|host| !struck.contains(host));
                network.cut(&[(&others, &struck)])?;
            }
            Self::LossyHost => network.lose(&struck, 10)?,
            Self::SlowHost => [&web, &solo]
                .iter()
                .try_for_each(|it| it.delay(|host| struck.contains(host), SLOW))?,
            Self::ReturningZone => {
                stage.cut_off(&struck)?;
                sleep(Duration::from_secs(SPELL)).await;
                stage.until("the zone's replicas to be replaced", have_left).await?;
                stage.cut_off(&[])?;
                return stage.watch(|_| Ok(BTreeSet::from_iter(web.hosts()).len() == HOSTS)).await;
            }
            _ => {}
        }
        let mut is_down = false;
        let look = |time: Duration| {
            if self == Self::FlappingHost && is_down != (time.as_secs() % 12 < 8) {
                is_down = !is_down;
                stage.cut_off(if is_down { &struck } else { &[] })?;
            }
            Ok(have_left())
        };
        stage.watch(look).await
    }
}

async fn dead_host(stage: &mut Stage) -> Result<Recovery> {
    let web = stage.deploy("web", 3, FOUR_WORKERS, &promise(210.0, "memory = '96MiB'")).await?;
    web.send(210.0);
    stage.warm_up().await?;
    let dead = &web.hosts()[..1];
    stage.cut_off(dead)?;
    stage.watch(|_| Ok(web.has_left(dead, 3))).await
}

async fn scarce_room(stage: &mut Stage) -> Result<Recovery> {
    // A host has the memory for two of these.
    stage.deploy("older", 2 * HOSTS - 2, "", "class = 'reserved'\nmemory = '400MiB'").await?;
    let solo = stage.deploy("solo", 1, "", &promise(30.0, "memory = '400MiB'")).await?;
    solo.send(30.0);
    stage.warm_up().await?;
    let dead = solo.hosts();
    stage.cut_off(&dead)?;
    stage.watch(|_| Ok(solo.has_left(&dead, 1))).await
}

async fn slow_dependency(stage: &mut Stage) -> Result<Recovery> {
    let web =
        stage.deploy("web", 2, "", &promise(90.0, "max_replicas = 10\nmemory = '96MiB'")).await?;
    web.send(60.0);
    stage.warm_up().await?;
    web.send(30.0);
    // Replicas that are added wait for it too.
    for _ in 0..4 * SPELL {
        web.delay(|_| true, SLOW)?;
        sleep(Duration::from_millis(250)).await;
    }
    web.delay(|_| true, USUAL)?;
    // It has held 30 requests a second on a replica, so three are proven to do.
    stage.watch(|_| Ok(web.hosts().len() <= 3)).await
}
