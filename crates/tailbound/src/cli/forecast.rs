//! `forecast`: how many hosts would the services need?

use tailbound_client::api::{Basis, Forecast, ForecastQuery, ServiceForecast};
use tailbound_model::{Memory, Millicores, Resources};

use super::Reading;
use crate::{
    failure::Outcome,
    row,
    terminal::{
        BOLD, DIM, Table, Text, say,
        words::{cores, counted, grouped, or_blank},
    },
};

/// Lists are cut short, so that the answer stays on the screen.
const SERVICES_SHOWN: usize = 15;
const NAMES_SHOWN: usize = 5;

#[derive(clap::Args)]
pub struct Options {
    /// Traffic for every service, such as 2x or +50%, or for one, such as web=3x or web=4000rps. May be repeated
    #[arg(long, value_name = "CHANGE", allow_hyphen_values = true)]
    traffic: Vec<String>,
    /// Lose a host, or all with a label, such as zone=a. May be repeated
    #[arg(long, value_name = "HOSTS")]
    lose: Vec<String>,
    /// Take away this many hosts, the emptiest first
    #[arg(long, value_name = "N")]
    remove: Option<u32>,
    #[command(flatten)]
    reading: Reading,
}

impl Options {
    pub async fn run(self) -> Outcome {
        let list = |items: &[String]| (!items.is_empty()).then(|| items.join(", "));
        let (traffic, lose) = (list(&self.traffic), list(&self.lose));
        let (session, remove) = (self.reading.connect()?, self.remove);
        session
            .show(session.client.forecast(ForecastQuery { traffic, lose, remove }).await?, print);
        Ok(())
    }
}

fn in_words(basis: Basis) -> &'static str {
    match basis {
        Basis::Proven => "proven",
        Basis::PerReplica => "proven for one replica",
        Basis::Estimated => "estimated",
        Basis::Declared => "only declared",
    }
}

fn print(forecast: Forecast) {
    let Forecast { hosts, hosts_gone, hosts_needed, add, spare, bottlenecks, .. } = &forecast;
    let fact = |label: &str, text: String| say(Text::styled(DIM, label).padded(12).then(text));
    let more = |count: usize| match count.saturating_sub(NAMES_SHOWN) {
        0 => String::new(),
        rest => format!(" and {} more", grouped(rest as u64)),
    };
    say(Text::styled(BOLD, &forecast.summary));
    let [has, left] = [*hosts, hosts - hosts_gone].map(|it| grouped(it.into()));
    let loss =
        if *hosts_gone > 0 { format!(", and would be left with {left}") } else { String::new() };
    let needed = counted(*hosts_needed, "host");
    fact(
        "Hosts",
        format!("the services need {needed}, without batch work; the cell has {has}{loss}"),
    );
    for kind in add {
        let size = Resources {
            cpu: Millicores::from_cores(kind.size.cpu),
            memory: Memory(kind.size.memory),
        };
        fact("Add", format!("{} like {}, with {size}", grouped(kind.count.into()), kind.like));
    }
    if !spare.is_empty() {
        let names = Vec::from_iter(spare.iter().take(NAMES_SHOWN).map(|it| it.as_str()));
        fact("Spare", names.join(", ") + &more(spare.len()));
    }
    for (position, limit) in bottlenecks.iter().enumerate().take(NAMES_SHOWN) {
        fact(if position == 0 { "Bottleneck" } else { "Then" }, limit.reason.clone());
    }
    if bottlenecks.len() > NAMES_SHOWN {
        fact("", format!("{}; --json lists them", more(bottlenecks.len()).trim_start()));
    }
    let parts = forecast.evidence.iter().filter(|it| it.cpu > 0.0);
    let parts = Vec::from_iter(parts.map(|it| format!("{} {}", cores(it.cpu), in_words(it.basis))));
    if !parts.is_empty() {
        fact("Cores", format!("{} reserved: {}", cores(forecast.reserved.cpu), parts.join(", ")));
    }
    print_services(&forecast.services);
}

fn print_services(services: &[ServiceForecast]) {
    const HEADINGS: &[&str] = &["JOB", "TRAFFIC", "RATE", "REPLICAS", "CORES", "SIZE IS"];
    let change =
        |now: String, then: String| if now == then { now } else { format!("{now} to {then}") };
    let row = |it: &ServiceForecast| {
        let caller = it.follows.as_ref().map(|caller| format!(", for {caller}"));
        row![
            &it.job,
            format!("{}x{}", it.times, caller.unwrap_or_default()),
            or_blank(it.rate.map(grouped)),
            change(grouped(it.replicas_now.into()), grouped(it.replicas.into())),
            change(cores(it.cpu_now), cores(it.cpu)),
            in_words(it.basis),
        ]
    };
    if !services.is_empty() {
        say("");
        Table::new(HEADINGS, services.iter().take(SERVICES_SHOWN).map(row)).print();
    }
    if let rest @ 1.. = services.len().saturating_sub(SERVICES_SHOWN) {
        say(Text::styled(DIM, format!("And {} more; --json lists them.", grouped(rest as u64))));
    }
}
