//! Which of a task's ports is published.

use crate::common::{self, eventually};

#[tokio::test(flavor = "multi_thread")]
async fn the_address_is_a_named_port_only_if_nothing_listens_on_port() {
    let mut cluster = common::start(common::small_config(1)).await;
    let serve = |port: &str| format!("PORT=${port} $TAILBOUND lab service");
    let late = format!("{} & sleep 1; {}", serve("PORT_WEB"), serve("PORT"));
    let jobs = [
        ("named", serve("PORT_WEB"), true),
        ("both", late, false),
        ("private", serve("PORT_ADMIN"), false),
    ];
    for (name, script, _) in &jobs {
        let fields = "cpu = 0.1\nports = { web = 0, admin = 0 }";
        common::submit(
            &cluster,
            &format!("name = '{name}'\ncommand = ['sh', '-c', '{script}']\n{fields}"),
        )
        .await;
    }
    for _agent in 0..2 {
        for (name, _, is_named) in &jobs {
            eventually(name, async || {
                let endpoint = cluster
                    .client()
                    .endpoints(name, Default::default())
                    .await
                    .ok()?
                    .endpoints
                    .pop()?;
                let port: u16 = endpoint.address.rsplit_once(':')?.1.parse().ok()?;
                let listens = std::net::TcpStream::connect(&endpoint.address).is_ok();
                assert_ne!(port, endpoint.ports["admin"]);
                ((port == endpoint.ports["web"], listens) == (*is_named, *name != "private"))
                    .then_some(())
            })
            .await;
        }
        cluster.restart("host-1").unwrap();
    }
}
