//! Keeps the routes' private keys from everyone but gateways.
//!
//! A gateway signs a key of its own, and a server encrypts the table for that key. So a copy of the
//! request is of no use to anyone else, and the gateway can store the answer as it is.

use anyhow::{Result, ensure};
use bytes::Bytes;
use tailbound_model::Version;
use tailbound_transport::{Identity, Peer, Role, Signature, Verifier};
use tailbound_wire::RouteTable;

use super::{PrivateKey, PublicKey, SharedKey, encode};

const GATEWAY_KEY: &str = "tailbound: a gateway's key";
const ROUTES: &str = "tailbound: the routes";

/// A gateway's end.
#[derive(Debug)]
pub struct RouteKey {
    own: Identity,
    private: PrivateKey,
    public: PublicKey,
}

impl RouteKey {
    /// It is the same at each start of the node.
    pub fn new(own: Identity) -> Self {
        let (private, public) = PrivateKey::derive(own.derive(GATEWAY_KEY).as_ref());
        Self { own, private, public }
    }

    /// Asks for any table but the one that is `held`.
    pub fn request(&self, held: Option<Version>) -> Result<Bytes> {
        Ok(encode(&(self.public, self.own.sign(&(GATEWAY_KEY, self.public))?, held))?)
    }

    /// Undoes [`RouteRequest::answer`].
    pub fn open(&self, answer: &[u8]) -> Result<RouteTable> {
        let (body, signature): (Bytes, Signature) = tailbound_codec::decode(answer)?;
        Verifier::default().check(&self.own, &(ROUTES, &body), signature)?;
        self.private.decrypt(&ROUTES, &body)
    }
}

/// A [`RouteKey::request`] that a gateway of this cluster has made.
#[derive(Debug)]
pub struct RouteRequest {
    /// Who asks.
    pub gateway: Peer,
    /// Of its certificate, which may have been revoked.
    pub generation: Version,
    /// The version of the table that it has.
    pub held: Option<Version>,
    key: PublicKey,
}

impl RouteRequest {
    /// Fails for any other kind of node.
    pub fn check(server: &Identity, request: &[u8]) -> Result<Self> {
        let (key, signature, held): (PublicKey, Signature, _) = tailbound_codec::decode(request)?;
        let (gateway, generation) =
            Verifier::default().signer(server, &(GATEWAY_KEY, key), signature)?;
        ensure!(gateway.role == Role::Gateway, "it comes from {gateway}");
        Ok(Self { gateway, generation, held, key })
    }

    /// The table, encrypted for the gateway and signed.
    pub fn answer(&self, server: &Identity, table: &RouteTable) -> Result<Bytes> {
        let body = SharedKey::new(&self.key)?.encrypt(&ROUTES, &encode(table)?)?;
        Ok(encode(&(&body, server.sign(&(ROUTES, &body))?))?)
    }
}

#[cfg(test)]
mod tests {
    use tailbound_model::Secret;
    use tailbound_transport::testing::TestAuthority;

    use super::*;

    #[test]
    fn only_the_gateway_that_asked_reads_the_table_and_only_a_servers() {
        let cluster = TestAuthority::default();
        let server = cluster.identity(Role::Server, "s");
        let ask = |key: &RouteKey| RouteRequest::check(&server, &key.request(None).unwrap());
        for stranger in [
            cluster.identity(Role::Agent, "g"),
            cluster.identity(Role::Relay, "g"),
            TestAuthority::default().identity(Role::Gateway, "g"),
        ] {
            ask(&RouteKey::new(stranger)).unwrap_err();
        }
        let certificates = [("cert".parse().unwrap(), Secret::new("the private key"))].into();
        let table = RouteTable { certificates, ..Default::default() };
        let own = cluster.identity(Role::Gateway, "g");
        let request = ask(&RouteKey::new(own.clone())).unwrap();
        let answer = request.answer(&server, &table).unwrap();
        assert!(!String::from_utf8_lossy(&answer).contains("private"));
        let restarted = RouteKey::new(own.clone());
        assert_eq!(restarted.open(&answer).unwrap(), table);
        restarted.open(&request.answer(&own, &table).unwrap()).unwrap_err();
        RouteKey::new(cluster.identity(Role::Gateway, "other")).open(&answer).unwrap_err();
    }
}
