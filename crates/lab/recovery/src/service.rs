//! One service, with clients that follow its endpoints.

use std::{
    net::SocketAddr,
    sync::Arc,
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use tailbound_model::Target;
use tailbound_sketch::Summary;
use tailbound_workloads::load::{Client, Plan, follow};

#[derive(Default)]
struct State {
    /// Each endpoint, with its host.
    endpoints: Vec<(String, SocketAddr)>,
    /// Each with when it began.
    clients: Vec<(Instant, Client)>,
}

#[derive(Clone)]
pub struct Service {
    targets: Vec<Target>,
    state: Arc<Mutex<State>>,
}

impl Service {
    pub fn follow(api: tailbound_client::Client, name: &str, targets: Vec<Target>) -> Self {
        let state = Arc::<Mutex<State>>::default();
        let service = Self { targets, state: state.clone() };
        tokio::spawn(follow(api, name.into(), move |listed| {
            let listed = listed
                .iter()
                .filter_map(|it| Some((it.host.to_string(), it.address.parse().ok()?)));
            let State { endpoints, clients } = &mut *state.lock();
            *endpoints = listed.collect();
            for (_, client) in clients {
                client.set_endpoints(endpoints.iter().map(|it| it.1).collect());
            }
        }));
        service
    }

    /// The host of each endpoint.
    pub fn hosts(&self) -> Vec<String> {
        self.state.lock().endpoints.iter().map(|it| it.0.clone()).collect()
    }

    /// Whether it has `count` endpoints, and none on `these` hosts.
    pub fn has_left(&self, these: &[String], count: usize) -> bool {
        let hosts = self.hosts();
        hosts.len() >= count && !hosts.iter().any(|host| these.contains(host))
    }

    /// Adds so many requests a second to its traffic.
    pub fn send(&self, rate: f64) {
        let State { endpoints, clients } = &mut *self.state.lock();
        let (timeout, seed) = (Duration::from_secs(2), clients.len() as u64);
        let plan = Plan { timeout, seed, ..Plan::steady(rate, self.targets.clone()) };
        clients
            .push((Instant::now(), Client::start(plan, endpoints.iter().map(|it| it.1).collect())));
    }

    /// Ends the traffic that was added last.
    pub fn ebb(&self) {
        self.state.lock().clients.pop();
    }

    /// Sets how long requests take on the hosts that are `chosen`.
    pub fn delay(&self, chosen: impl Fn(&String) -> bool, delay: Duration) -> anyhow::Result<()> {
        let endpoints = self.state.lock().endpoints.clone();
        let mut endpoints = endpoints.iter().filter(|it| chosen(&it.0));
        endpoints.try_for_each(|it| tailbound_workloads::service::set_delay(it.1, delay, None))
    }

    /// Each client's seconds that ended after `moment`, with how long after.
    pub fn windows_since(&self, moment: Instant) -> Vec<(Duration, Summary)> {
        let state = self.state.lock();
        let windows = state.clients.iter().flat_map(|(began, client)| {
            (1..).map(|second| *began + Duration::from_secs(second)).zip(client.windows())
        });
        windows
            .filter_map(|(end, window)| Some((end.checked_duration_since(moment)?, window)))
            .collect()
    }
}
