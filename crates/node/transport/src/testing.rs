//! Identities that live in memory only, for other crates' tests.

use crate::{Authority, Connection, Identity, Listener, Role, connect};

/// A cluster's authority that panics in place of returning errors.
#[derive(Debug)]
pub struct TestAuthority(pub Authority);

impl Default for TestAuthority {
    fn default() -> Self {
        Self(Authority::generate().expect("an authority can be made"))
    }
}

impl TestAuthority {
    /// An identity for the node `name`.
    pub fn identity(&self, role: Role, name: &str) -> Identity {
        let name = name.parse().expect("the name is valid");
        self.0.identity(role, name, &[]).expect("a certificate can be made")
    }
}

/// Both ends of a connection over loopback: the caller's, then the listener's.
pub async fn pair(caller: &Identity, listener: &Identity) -> (Connection, Connection) {
    let address = ([127, 0, 0, 1], 0).into();
    let mut port = Listener::bind(address, listener, &[caller.role()]).expect("a port is free");
    let (address, roles) = (port.local_addr(), [listener.role()]);
    let call = async { connect(address, caller, &roles).await.expect("the nodes can connect") };
    tokio::join!(call, port.accept())
}
