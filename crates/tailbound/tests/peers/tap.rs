//! The tap keeps back all payload, even after the shortest TCP header. Needs root and `ip`.

use std::{
    fs,
    io::{Read, Write},
    net::{TcpListener, TcpStream},
    process::Command,
};

use rustix::thread::{UnshareFlags, unshare_unsafe};
use tailbound_isolation::Tap;

#[test]
fn no_payload_takes_the_place_of_timestamps_that_are_not_sent() {
    // SAFETY: only this thread's network is unshared, not its table of file descriptors.
    unsafe { unshare_unsafe(UnshareFlags::NEWNET) }.unwrap();
    assert!(Command::new("ip").args(["link", "set", "lo", "up"]).status().unwrap().success());
    fs::write("/proc/sys/net/ipv4/tcp_timestamps", "0").unwrap();
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let mut client = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
    let (mut server, _) = listener.accept().unwrap();
    let mut tap = Tap::open().unwrap();
    tap.watch(&[listener.local_addr().unwrap().port()]).unwrap();

    client.write_all(&[7; 100]).unwrap();
    server.read_exact(&mut [0; 100]).unwrap();
    let mut lengths = Vec::new();
    assert!(tap.drain(|packet| lengths.push(packet.headers.len())));
    lengths.dedup();
    assert_eq!(lengths, [40]);
}
