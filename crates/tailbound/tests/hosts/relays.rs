//! What a relay gets to see.

use std::sync::{Arc, Mutex};

use tailbound_devcluster::Cluster;
use tailbound_feed::{Down, Opening, Up};
use tailbound_model::Secret;
use tailbound_transport::{Connection, Listener, Receiver, Role, Sender, connect};

use crate::common::{self, copy_identity, eventually, small_config};

/// Every message that a tap has passed on, as the relay has it once TLS is taken off.
type Capture = Arc<Mutex<Vec<u8>>>;

async fn pass_on<T: serde::Serialize + serde::de::DeserializeOwned>(
    from: &mut Receiver,
    to: &mut Sender,
    capture: &Capture,
    is_passed: impl Fn(&T) -> bool,
) -> std::io::Result<()> {
    let message: T = from.recv().await?;
    let mut frame = Vec::new();
    tailbound_transport::FrameWriter::new(&mut frame).send(&message).await?;
    capture.lock().unwrap().extend(frame);
    if is_passed(&message) { to.send(&message).await } else { Ok(()) }
}

/// Restarts `child` so that it reaches `parent`, which its `flag` names, through a tap.
fn tap(cluster: &mut Cluster, child: (&str, Role), flag: &str, parent: (&str, Role)) -> Capture {
    let [as_child, as_parent] =
        [child, parent].map(|(node, role)| copy_identity(cluster, node, role));
    let mut port = Listener::bind(([127, 0, 0, 1], 0).into(), &as_parent, &[child.1]).unwrap();
    let argv = cluster.argv_mut(child.0);
    let given = &mut argv[argv.iter().position(|word| word == flag).unwrap() + 1];
    let real = std::mem::replace(given, port.local_addr().to_string());
    let (capture, roles) = (Capture::default(), [parent.1]);
    let kept = capture.clone();
    let serve = async move |below: Connection| -> std::io::Result<()> {
        let Connection { sender: mut to_child, receiver: mut from_child, .. } = below;
        let Connection { mut sender, mut receiver, .. } = connect(real, &as_child, &roles).await?;
        pass_on::<Opening>(&mut from_child, &mut sender, &kept, |_| true).await?;
        let up = async {
            loop {
                pass_on::<Up>(&mut from_child, &mut sender, &kept, |_| true).await?;
            }
        };
        // With the servers' own addresses, a relay would go round the tap.
        let stays = |down: &Down| !matches!(down, Down::Members(_));
        let down = async {
            loop {
                pass_on(&mut receiver, &mut to_child, &kept, stays).await?;
            }
        };
        tokio::select! { ended = up => ended, ended = down => ended }
    };
    tokio::spawn(async move {
        loop {
            tokio::spawn(serve.clone()(port.accept().await));
        }
    });
    cluster.kill(child.0).unwrap();
    cluster.restart(child.0).unwrap();
    capture
}

#[tokio::test(flavor = "multi_thread")]
async fn a_relays_whole_traffic_holds_no_secret_variable_or_output() {
    let mut cluster = common::start(small_config(1)).await;
    let (relay, client) = (("relay-1", Role::Relay), cluster.client().clone());
    let captures = [
        tap(&mut cluster, relay, "--server", ("server-1", Role::Server)),
        tap(&mut cluster, ("host-1", Role::Agent), "--relays", relay),
    ];
    // The first goes in a difference, the second in pieces, and both whole to an agent that restarts.
    for (name, copies) in [("small", 1), ("large", 4_000)] {
        client.set_secret(name, Secret::new("hidden-secret.".repeat(copies))).await.unwrap();
        let job = format!(
            "name = '{name}'\ntasks = 1\nsecrets = {{ KEY = '{name}' }}\nenv = {{ A = 'hidden-variable' }}\n\
             command = ['sh', '-c', 'echo hidden-output-${{#KEY}}; exec sleep 999']"
        );
        common::submit(&cluster, &job).await;
        for restarts in [true, false] {
            let has_got_it = async || {
                let output = cluster.command().args(["logs", name]).output().unwrap().stdout;
                let expected = format!("hidden-output-{}", 14 * copies);
                String::from_utf8_lossy(&output).contains(&expected).then_some(())
            };
            eventually("the length of its secret", has_got_it).await;
            if restarts {
                cluster.kill("host-1").unwrap();
                cluster.restart("host-1").unwrap();
            }
        }
    }
    for capture in captures {
        let traffic = String::from_utf8_lossy(&capture.lock().unwrap()).into_owned();
        assert!(traffic.contains("host-1") && traffic.len() > 14 * 4_000, "the tap was gone round");
        for text in ["hidden-secret", "hidden-variable", "hidden-output"] {
            assert!(!traffic.contains(text), "the relay saw {text}");
        }
    }
}
