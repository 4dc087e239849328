//! Two servers under one name.

use tailbound_consensus::{Behind, Config, Hold};
use tokio::{
    io::copy_bidirectional,
    net::{TcpListener, TcpStream},
    sync::watch,
};

use crate::harness::{Cluster, Server, eventually, free_address};

/// Another process for `server`, with a folder and an address of its own.
fn twin(cluster: &Cluster, server: usize) -> Config {
    let (mut config, listen) = (cluster.config(server), free_address());
    config.me.peer_address = listen.to_string();
    let seeds = cluster.seeds(cluster.running.keys().copied());
    Config { dir: cluster.root.path().join("twin"), listen, seeds, ..config }
}

async fn await_name_in_use(server: &Server, address: &str) {
    let hold = Some(Hold::NameInUse(address.into()));
    eventually("it stands aside", async || (server.status().hold == hold).then_some(())).await;
    server.read().await.unwrap_err();
}

#[tokio::test]
async fn a_second_server_under_a_name_waits_until_the_first_has_stopped() {
    for copied in [false, true] {
        let mut cluster = Cluster::of(3).await;
        cluster.write("before").await;
        cluster.crash(1).await;
        cluster.remember(1);
        cluster.start(1).await;
        cluster.await_voters(0..3).await;
        let config = twin(&cluster, 1);
        if copied {
            std::fs::create_dir(&config.dir).unwrap();
            std::fs::rename(cluster.dir(1).with_extension("old"), config.dir.join("state"))
                .unwrap();
        }
        let second = Server::start(config).await.unwrap();
        let first = cluster.addresses[&1].to_string();
        await_name_in_use(&second, &first).await;
        cluster.write("beside").await;
        cluster.assert_everywhere(&["before", "beside"]).await;
        assert_eq!(cluster.running[&0].members()[1].member.peer_address, first);

        cluster.crash(1).await;
        cluster.running.insert(1, second);
        cluster.assert_everywhere(&["before", "beside"]).await;
    }
}

#[tokio::test]
async fn a_copy_that_advertises_the_originals_address_stands_aside() {
    let cluster = Cluster::of(3).await;
    let me = cluster.config(1).me;
    let copy = Server::start(Config { me: me.clone(), ..twin(&cluster, 1) }).await.unwrap();
    await_name_in_use(&copy, &me.peer_address).await;
    cluster.write("beside").await;
    cluster.assert_everywhere(&["beside"]).await;
}

/// Passes connections on to `to` while the switch is on.
fn forward(port: TcpListener, to: std::net::SocketAddr) -> watch::Sender<bool> {
    let (switch, on) = watch::channel(true);
    tokio::spawn(async move {
        while let Ok((mut caller, _)) = port.accept().await {
            let mut on = on.clone();
            let pass = async move {
                copy_bidirectional(&mut caller, &mut TcpStream::connect(to).await?).await
            };
            tokio::spawn(async move {
                tokio::select! {
                    biased;
                    _ = on.wait_for(|on| !on) => {}
                    _ = pass => {}
                }
            });
        }
    });
    switch
}

#[tokio::test]
async fn a_server_that_gets_no_entries_says_that_it_is_behind() {
    let mut cluster = Cluster::of(2).await;
    let port = TcpListener::bind(free_address()).await.unwrap();
    let mut config = Config { seeds: cluster.seeds([0]), ..cluster.config(2) };
    config.me.peer_address = port.local_addr().unwrap().to_string();
    let reachable = forward(port, config.listen);
    cluster.running.insert(2, Server::start(config.clone()).await.unwrap());
    cluster.await_voters(0..3).await;
    let shows = async |cluster: &Cluster, behind| {
        let status = || cluster.running[&2].status();
        let shown = async || (status().hold.is_none() && status().behind == behind).then_some(());
        eventually(&format!("it is {behind:?}"), shown).await;
    };
    reachable.send_replace(false);
    shows(&cluster, Some(Behind::OutOfTouch)).await;

    cluster.crash(2).await;
    cluster.wipe(2);
    cluster.running.insert(2, Server::start(config).await.unwrap());
    shows(&cluster, Some(Behind::CatchingUp)).await;
    reachable.send_replace(true);
    shows(&cluster, None).await;
}

#[tokio::test]
async fn a_server_that_was_replaced_while_out_of_reach_does_not_take_its_seat_back() {
    let mut cluster = Cluster::of(2).await;
    let port = TcpListener::bind(free_address()).await.unwrap();
    let mut config = cluster.config(2);
    config.me.peer_address = port.local_addr().unwrap().to_string();
    config.seeds = cluster.seeds([0]);
    let reachable = forward(port, config.listen);
    cluster.running.insert(2, Server::start(config).await.unwrap());
    cluster.await_voters(0..3).await;
    cluster.write("kept").await;

    let first = cluster.running.remove(&2).unwrap();
    reachable.send_replace(false);
    let config = twin(&cluster, 2);
    let address = config.me.peer_address.clone();
    cluster.running.insert(2, Server::start(config).await.unwrap());
    cluster.assert_everywhere(&["kept"]).await;
    reachable.send_replace(true);
    await_name_in_use(&first, &address).await;
    cluster.write("later").await;
    cluster.assert_everywhere(&["kept", "later"]).await;
    assert_eq!(cluster.running[&0].members()[2].member.peer_address, address);
}
