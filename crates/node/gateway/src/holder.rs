//! Keeps a listening socket open for a while after a gateway has died, where systemd does not.
//!
//! A holder is a child with the gateway's own arguments, so that whoever ends a node by those ends it too.
//! Its output is the socket, and its input closes when the gateway dies. It then hands the socket to the
//! next gateway of the same user that finds the address in use.

use std::{
    env,
    io::{self, IoSlice, IoSliceMut},
    mem::MaybeUninit,
    net::{SocketAddr, TcpListener},
    os::{
        fd::{AsFd, BorrowedFd},
        linux::net::SocketAddrExt,
        unix::{
            net::{self as unix, UnixListener, UnixStream},
            process::CommandExt,
        },
    },
    process::{self, Child, Command, Stdio},
    thread,
    time::{Duration, Instant},
};

use rustix::{
    net::{
        RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer,
        SendAncillaryMessage, SendFlags, recvmsg, sendmsg, sockopt::socket_peercred,
    },
    process::geteuid,
};

/// Tells a holder from a gateway.
const VARIABLE: &str = "TAILBOUND_GATEWAY_HOLDER";
/// How long clients may wait for a next gateway. After that, a refusal sends them to another sooner.
const HOLD_LIMIT: Duration = Duration::from_secs(5);
/// How long a holder may take to notice that its gateway has died.
const ASK_LIMIT: Duration = Duration::from_secs(2);
const ASK_AGAIN: Duration = Duration::from_millis(10);

/// One socket's holder, which ends when this is dropped.
pub struct Holder(Child);

impl Holder {
    pub fn start(socket: BorrowedFd<'_>) -> io::Result<Self> {
        let mut command = Command::new("/proc/self/exe");
        command.arg0("tailbound-holder").args(env::args_os().skip(1)).env(VARIABLE, "1");
        command.stdin(Stdio::piped()).stdout(socket.try_clone_to_owned()?).stderr(Stdio::null());
        command.spawn().map(Self)
    }
}

impl Drop for Holder {
    fn drop(&mut self) {
        let _has_gone = self.0.kill().and_then(|()| self.0.wait());
    }
}

pub fn is_this_process() -> bool {
    env::var_os(VARIABLE).is_some()
}

/// Like the address itself, the name belongs to the network namespace and needs no folder.
fn meeting_place(address: SocketAddr) -> io::Result<unix::SocketAddr> {
    unix::SocketAddr::from_abstract_name(format!("tailbound-gateway/{address}"))
}

fn is_own_user(peer: &UnixStream) -> bool {
    socket_peercred(peer).is_ok_and(|it| it.uid == geteuid())
}

/// What a holder does.
pub fn hold() -> io::Result<()> {
    let socket = TcpListener::from(io::stdout().as_fd().try_clone_to_owned()?);
    io::copy(&mut io::stdin(), &mut io::sink())?;
    thread::spawn(|| {
        thread::sleep(HOLD_LIMIT);
        process::exit(0)
    });
    let askers = UnixListener::bind_addr(&meeting_place(socket.local_addr()?)?)?;
    let Some(gateway) = askers.incoming().flatten().find(is_own_user) else { return Ok(()) };
    let (sockets, mut space) = ([socket.as_fd()], [MaybeUninit::uninit(); 64]);
    let mut extras = SendAncillaryBuffer::new(&mut space);
    extras.push(SendAncillaryMessage::ScmRights(&sockets));
    sendmsg(gateway, &[IoSlice::new(b".")], &mut extras, SendFlags::NOSIGNAL)?;
    Ok(())
}

/// Takes the socket from a dead gateway's holder, if there is one.
pub fn take_over(address: SocketAddr) -> Option<TcpListener> {
    let (place, began) = (meeting_place(address).ok()?, Instant::now());
    let holder = loop {
        match UnixStream::connect_addr(&place) {
            Ok(holder) => break Some(holder).filter(is_own_user)?,
            Err(_) if began.elapsed() < ASK_LIMIT => thread::sleep(ASK_AGAIN),
            Err(_) => return None,
        }
    };
    holder.set_read_timeout(Some(ASK_LIMIT)).ok()?;
    let (mut byte, mut space) = ([0], [MaybeUninit::uninit(); 64]);
    let mut extras = RecvAncillaryBuffer::new(&mut space);
    recvmsg(holder, &mut [IoSliceMut::new(&mut byte)], &mut extras, RecvFlags::CMSG_CLOEXEC)
        .ok()?;
    match extras.drain().next()? {
        RecvAncillaryMessage::ScmRights(mut sockets) => sockets.next().map(Into::into),
        _ => None,
    }
}
