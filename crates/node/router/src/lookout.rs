//! Talks to the routers on a service's hosts, as its replicas' witnesses and coordinators.

use std::{
    collections::BTreeMap,
    io,
    net::SocketAddr,
    sync::{Arc, OnceLock, Weak},
};

use arc_swap::ArcSwapOption;
use parking_lot::Mutex;
use tailbound_model::{Mono, TaskId};
use tailbound_routing::{Letter, SUBSCRIPTION_LASTS, Testimony, Ticket};
use tailbound_transport::{names, vital};
use tailbound_wire::{Callee, Endpoint};
use tokio::{net::UdpSocket, sync::mpsc};

use crate::{
    peers::{self, Question, Reply, Signer},
    service::Service,
};

/// Words past this are dropped, as the network might drop them.
const QUEUED_WORDS: usize = 256;

/// A router's host and port.
type Address = Arc<(String, u16)>;

pub(crate) struct Lookout {
    /// Each replica's witness, and when to subscribe there again.
    witnesses: Mutex<BTreeMap<TaskId, (Address, Mono)>>,
    /// The router on each replica's host, and where that is if it needs no look-up.
    routers: Mutex<BTreeMap<TaskId, (Address, Option<SocketAddr>)>>,
    words: mpsc::Sender<(Address, Question)>,
    line: Arc<Line>,
}

struct Line {
    nonce: u64,
    /// Opened for the first word, which shows the family of addresses.
    socket: OnceLock<UdpSocket>,
    signer: ArcSwapOption<Signer>,
}

impl Line {
    fn datagram(&self, word: &Question) -> Vec<u8> {
        peers::datagram(self.nonce, word, self.signer.load().as_deref())
    }
}

impl Lookout {
    pub fn start(service: Weak<Service>) -> Self {
        let (words, queue) = mpsc::channel(QUEUED_WORDS);
        let line = Arc::new(Line {
            nonce: rand::random(),
            socket: OnceLock::new(),
            signer: ArcSwapOption::empty(),
        });
        tokio::spawn(vital::task(converse(service, queue, line.clone())));
        Self { witnesses: Mutex::default(), routers: Mutex::default(), words, line }
    }

    /// A replica's witness is the router of the next replica on another host, since a host that stalls
    /// takes its own router with it. Every caller has the endpoints in the same order.
    pub fn update(&self, Callee { endpoints, router_key, .. }: &Callee) {
        self.line.signer.store(router_key.map(|it| Signer::new(it).into()));
        let router = |Endpoint { task, address, router_port, .. }: &Endpoint| {
            let plain = address.parse().ok().map(|ip| SocketAddr::new(ip, *router_port));
            (*task, (Arc::new((address.clone(), *router_port)), plain))
        };
        *self.routers.lock() = endpoints.iter().map(router).collect();
        let mut witnesses = self.witnesses.lock();
        let mut known = std::mem::take(&mut *witnesses);
        for (position, replica) in endpoints.iter().enumerate().filter(|_| endpoints.len() > 1) {
            let mut others = endpoints[position..].iter().chain(&endpoints[..position]);
            let witness = others.find(|it| it.host != replica.host).unwrap_or(replica);
            let address = Arc::new((witness.address.clone(), witness.router_port));
            let kept = known.remove(&replica.task).filter(|(old, _)| *old == address);
            witnesses.insert(replica.task, kept.unwrap_or((address, Mono::default())));
        }
    }

    /// Keeps this router subscribed for as long as it uses the replica.
    pub fn note_attempt(&self, ticket: Ticket) {
        if let Some((witness, due)) = self.witnesses.lock().get_mut(&ticket.task)
            && *due <= ticket.sent
        {
            *due = ticket.sent + SUBSCRIPTION_LASTS / 3;
            let word = Question::Subscribe { task: ticket.task, cookie: 0 };
            drop(self.words.try_send((witness.clone(), word)));
        }
    }

    /// A request may wait for the answer, so it leaves from the request's own thread if it can.
    pub fn post(&self, letter: Option<Letter>) {
        let Some((task, group, notice)) = letter else { return };
        let Some((address, plain)) = self.routers.lock().get(&task).cloned() else { return };
        let word = Question::Coordinate(group, notice);
        match self.line.socket.get().zip(plain) {
            // A full socket drops it, as the network might.
            Some((socket, to)) => drop(socket.try_send_to(&self.line.datagram(&word), to)),
            None => drop(self.words.try_send((address, word))),
        }
    }

    pub fn complain(&self, ticket: Ticket) -> Complaint<'_> {
        self.testify(ticket, Testimony::Overdue);
        Complaint { lookout: self, ticket, is_answered: false }
    }

    fn testify(&self, Ticket { task, number, .. }: Ticket, testimony: Testimony) {
        if let Some((witness, _)) = self.witnesses.lock().get(&task) {
            let word = Question::Testify { task, attempt: number, testimony };
            drop(self.words.try_send((witness.clone(), word)));
        }
    }
}

/// An attempt that its replica's witness knows to be overdue, until this is dropped.
pub(crate) struct Complaint<'a> {
    lookout: &'a Lookout,
    pub ticket: Ticket,
    pub is_answered: bool,
}

impl Drop for Complaint<'_> {
    fn drop(&mut self) {
        let end = if self.is_answered { Testimony::Answered } else { Testimony::Withdrawn };
        self.lookout.testify(self.ticket, end);
    }
}

/// Runs until the service is dropped.
async fn converse(
    service: Weak<Service>,
    mut queue: mpsc::Receiver<(Address, Question)>,
    line: Arc<Line>,
) {
    loop {
        let heard = async { Some(peers::receive(line.socket.get()?, line.nonce).await) };
        let (to, word) = tokio::select! {
            queued = queue.recv() => {
                let Some((witness, word)) = queued else { return };
                let found = names::resolve_host(&witness.0, witness.1).await;
                // A router whose host has a name listens on IPv4.
                let Some(to) = found.into_iter().flatten().min() else { continue };
                (to, word)
            }
            Some((from, reply)) = heard => match (reply, service.upgrade()) {
                (Reply::Cookie(task, cookie), _) => (from, Question::Subscribe { task, cookie }),
                (Reply::Warning(task, warning), Some(service)) => {
                    service.handle_warning(task, warning);
                    continue;
                }
                (Reply::Advice(group, advice), Some(service)) => {
                    service.dispatch.handle_advice(group, advice);
                    continue;
                }
                _ => continue,
            },
        };
        if let Err(error) = say(&line, to, &word).await {
            tracing::debug!(%to, %error, "cannot reach the router on a replica's host");
        }
    }
}

async fn say(line: &Line, to: SocketAddr, word: &Question) -> io::Result<()> {
    let socket = match line.socket.get() {
        Some(socket) => socket,
        None => {
            let opened = peers::socket_for(to).await?;
            line.socket.get_or_init(|| opened)
        }
    };
    socket.send_to(&line.datagram(word), to).await.map(drop)
}
