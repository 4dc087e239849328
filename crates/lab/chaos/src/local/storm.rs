//! Faults that overlap at random.

use std::{ops::Range, slice, time::Duration};

use anyhow::{Result, ensure};
use rand::{RngExt, seq::IndexedRandom};
use tokio::time::{Instant, sleep_until};

use super::rig::Rig;

const LENGTH: Duration = Duration::from_secs(60);
/// The counter gives up on a receiver that refuses connections for over 6 s.
const BLOW_SECONDS: Range<f64> = 0.2..5.0;
/// How often a node that was asked to stop is looked at. Waiting for it would lengthen the other blows.
const GLANCE_SECONDS: Range<f64> = 0.05..0.1;
/// A host must be heard between two blows, or it is rightly given up.
const REST_SECONDS: Range<f64> = 4.0..8.0;

#[derive(Clone, Copy)]
enum Blow {
    Kill,
    Stop,
    Pause,
    Cut,
}

/// Nodes of which one at a time is struck.
struct Lane {
    nodes: Vec<String>,
    struck: Option<(String, Blow)>,
    due: Instant,
}

pub async fn rage(rig: &mut Rig) -> Result<()> {
    let (servers, hosts) = (rig.servers.chunks(2), rig.hosts.chunks(2));
    let groups = servers.chain(hosts).chain([&rig.relays[..], slice::from_ref(&rig.depot.name)]);
    let began = Instant::now();
    let mut lanes = Vec::from_iter(groups.map(|nodes| Lane {
        nodes: nodes.to_vec(),
        struck: None,
        due: began,
    }));
    for lane in &mut lanes {
        lane.due += Duration::from_secs_f64(rig.random.random_range(BLOW_SECONDS));
    }
    let mut cut_off = Vec::new();
    let is_live = |lane: &&mut Lane| lane.struck.is_some() || lane.due < began + LENGTH;
    while let Some(lane) = lanes.iter_mut().filter(is_live).min_by_key(|lane| lane.due) {
        sleep_until(lane.due).await;
        ensure!(began.elapsed() < 2 * LENGTH, "a node will not stop");
        let seconds = if let Some((node, Blow::Stop)) = &lane.struck
            && !rig.has_stopped(node)?
        {
            GLANCE_SECONDS
        } else if let Some((node, blow)) = lane.struck.take() {
            mend(rig, node, blow, &mut cut_off)?;
            REST_SECONDS
        } else {
            let node = lane.nodes.choose(&mut rig.random).expect("no lane is empty").clone();
            let blow =
                [Blow::Kill, Blow::Stop, Blow::Pause, Blow::Cut][rig.random.random_range(0..4)];
            strike(rig, node.clone(), blow, &mut cut_off)?;
            lane.struck = Some((node, blow));
            if matches!(blow, Blow::Stop) { GLANCE_SECONDS } else { BLOW_SECONDS }
        };
        lane.due = Instant::now() + Duration::from_secs_f64(rig.random.random_range(seconds));
    }
    Ok(())
}

fn strike(rig: &mut Rig, node: String, blow: Blow, cut_off: &mut Vec<String>) -> Result<()> {
    match blow {
        Blow::Kill if rig.servers.contains(&node) => rig.cut_power(&[node]),
        Blow::Kill => rig.kill(&[node]),
        Blow::Stop => rig.ask_to_stop(&node),
        Blow::Pause => rig.pause(&[node]),
        Blow::Cut => {
            cut_off.push(node);
            rig.isolate_each(cut_off)
        }
    }
}

fn mend(rig: &mut Rig, node: String, blow: Blow, cut_off: &mut Vec<String>) -> Result<()> {
    match blow {
        Blow::Kill | Blow::Stop => rig.restart(&[node]),
        Blow::Pause => rig.resume(&[node]),
        Blow::Cut => {
            cut_off.retain(|other| *other != node);
            rig.isolate_each(cut_off)
        }
    }
}
