//! The tap copies a packet once, however many devices it passes. Needs root and `ip`.

use std::{
    io::{Read, Write},
    net::{TcpListener, TcpStream},
};

use tailbound_isolation::Tap;

#[path = "../../benches/requests/network.rs"]
mod network;

#[test]
fn a_packet_is_copied_once_on_its_way_through_three_devices() {
    let outside = network::build().unwrap();
    let listener = TcpListener::bind((network::HOST, 80)).unwrap();
    let mut tap = Tap::open(Tap::SMALL).unwrap();
    network::enter(&outside).unwrap();
    let mut client = TcpStream::connect((network::HOST, 80)).unwrap();
    let (mut server, _) = listener.accept().unwrap();
    tap.watch(&[(80, Tap::START)]).unwrap();
    for _ in 0..20 {
        client.write_all(b"ping").unwrap();
        server.read_exact(&mut [0; 4]).unwrap();
        server.write_all(b"pong").unwrap();
        client.read_exact(&mut [0; 4]).unwrap();
    }
    let mut seen = [0; 2];
    while !tap.is_empty() {
        tap.bell().wait(Tap::DELAY);
        tap.read_block(|packet| seen[usize::from(packet.outgoing)] += 1);
    }
    // A slow machine may send a few again.
    assert!(seen.iter().all(|count| (20..30).contains(count)), "{seen:?}");
}
