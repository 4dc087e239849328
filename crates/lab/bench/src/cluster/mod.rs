//! A part under Tailbound: real nodes with default settings, used only through the API.

mod handover;
mod nodes;
mod operator;

use std::{net::SocketAddr, sync::Arc, time::Duration};

use anyhow::{Context, Result};
use handover::{Invitation, Meeting};
pub(crate) use nodes::{control, host};
use parking_lot::Mutex;
use tailbound_client::{Client, Target};
use tailbound_workloads::load::follow;
use tokio::runtime::Runtime;

use crate::{
    clock::Clock,
    machine::Machine,
    record::Seen,
    traffic::{self, Directory},
};

const MEETING_PORT: u16 = 7100;

/// A machine's way in to its part's cluster.
struct Session {
    runtime: Runtime,
    client: Client,
    invitation: Invitation,
}

impl Session {
    fn new(runtime: Runtime, invitation: Invitation) -> Result<Self> {
        let Invitation { addresses, token, ca_pem, .. } = invitation.clone();
        Ok(Self { runtime, client: Client::new(Target { addresses, token, ca_pem })?, invitation })
    }

    fn attend(machine: &Machine) -> Result<Self> {
        let (runtime, patience) = (runtime()?, machine.run.zero().saturating_sub(Clock::now()));
        let asking = async { tokio::time::timeout(patience, meeting(machine).attend()).await };
        let invitation = runtime.block_on(asking).context("waiting for the first server")??;
        Self::new(runtime, invitation)
    }
}

fn runtime() -> Result<Runtime> {
    Ok(tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build()?)
}

fn meeting(machine: &Machine) -> Meeting {
    let address = SocketAddr::new(machine.part.controls[0], MEETING_PORT);
    Meeting { address, secret: machine.secret.clone() }
}

async fn sleep_until(time: Duration) {
    tokio::time::sleep(time.saturating_sub(Clock::now())).await;
}

/// Sends one block's traffic, through gateways on this machine.
pub(crate) fn client(machine: &Machine, block: usize) -> Result<Seen> {
    let session = Session::attend(machine)?;
    let mut gateways = nodes::gateways(machine, &session)?;
    let Session { runtime, client, .. } = session;
    let services = &machine.run.scenario.services;
    let directory = Directory::new(vec![Vec::new(); services.len()].into());
    let firsts = Arc::new(Mutex::new(vec![None; services.len()]));
    for (index, service) in services.iter().enumerate() {
        let (directory, firsts) = (directory.clone(), firsts.clone());
        let (run, declared) = (machine.run.clone(), service.replicas);
        runtime.spawn(follow(client.clone(), service.job_name(block), move |ready| {
            directory.lock()[index] = ready.iter().flat_map(|it| it.address.parse()).collect();
            if ready.len() >= declared {
                firsts.lock()[index].get_or_insert(run.now());
            }
        }));
    }
    let operator = (block == 0).then(|| operator::start(machine, &runtime, &client)).transpose()?;
    let services = traffic::send(machine, block, &directory)?;
    gateways.check()?;
    let seen = operator.map(|operator| runtime.block_on(operator)).transpose()?;
    let ready = firsts.lock().clone();
    Ok(Seen { services, ready, ..seen.unwrap_or_default() })
}
