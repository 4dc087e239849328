//! Which addresses are this machine's. A router also sees packets for other machines' ports.

use std::{
    collections::HashMap,
    io,
    net::{IpAddr, UdpSocket},
};

use tailbound_model::Mono;
use tailbound_transport::clock;

/// So many of this machine's addresses, and of others, are remembered.
const MAX_ADDRESSES: usize = 1024;

/// For each address, when it was last found to be another machine's, unless it is this one's.
#[derive(Default)]
pub(crate) struct Addresses(HashMap<IpAddr, Option<Mono>>);

impl Addresses {
    /// An address may move here at any time, so a "no" holds only for packets from before it.
    pub fn is_local(&mut self, address: IpAddr, at: Mono) -> bool {
        match self.0.get(&address) {
            Some(None) => return true,
            Some(Some(checked)) if at <= *checked => return false,
            _ if self.0.len() >= MAX_ADDRESSES => self.0.clear(),
            _ => {}
        }
        let (now, bound) = (clock::now(), UdpSocket::bind((address, 0)));
        let is_foreign = bound.is_err_and(|error| error.kind() == io::ErrorKind::AddrNotAvailable);
        self.0.insert(address, is_foreign.then_some(now));
        !is_foreign
    }
}

#[test]
fn an_address_that_was_another_machines_is_checked_again_for_a_later_packet() {
    let address = IpAddr::from([127, 0, 0, 1]);
    let mut addresses = Addresses([(address, Some(Mono(10)))].into());
    assert_eq!([9, 11].map(|at| addresses.is_local(address, Mono(at))), [false, true]);
}
