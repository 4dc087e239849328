//! Writing a family of values that are read at scrape time.

use std::fmt;

use prometheus_client::{
    encoding::{DescriptorEncoder, MetricEncoder, NoLabelSet},
    metrics::MetricType,
};
use tailbound_model::JobKey;

use crate::http::Scope;

pub type Labels = Vec<(&'static str, String)>;

/// One label.
pub fn by(name: &'static str, value: impl ToString) -> Labels {
    vec![(name, value.to_string())]
}

/// Names are given without the `tailbound_` prefix, and counters' without `_total`.
pub struct Writer<'a> {
    encoder: DescriptorEncoder<'a>,
    scope: Scope,
}

/// Labels whose values are Tailbound's own words. A series with any other must say whose it is.
const OF_THE_CELL: [&str; 4] = ["condition", "kind", "outcome", "state"];

/// One team gets the series that name it or its services, and those about the whole cell.
fn is_shown(scope: &Scope, labels: &Labels) -> bool {
    let mut owners = labels.iter().filter_map(|(name, value)| match *name {
        "service" => Some(JobKey::team_of(value)),
        "team" => Some(value.as_str()),
        _ => None,
    });
    match owners.next() {
        Some(team) => scope.shows(team),
        None => scope.team().is_none() || labels.iter().all(|it| OF_THE_CELL.contains(&it.0)),
    }
}

impl<'a> Writer<'a> {
    pub fn new(encoder: DescriptorEncoder<'a>, scope: Scope) -> Self {
        Self { encoder, scope }
    }

    /// Every series with labels is written here, so that none reaches another team.
    pub fn family<T>(
        &mut self,
        (name, help, kind): (&str, &str, MetricType),
        values: impl IntoIterator<Item = (Labels, T)>,
        encode: impl Fn(MetricEncoder, T) -> fmt::Result,
    ) -> fmt::Result {
        let name = format!("tailbound_{name}");
        let mut family = self.encoder.encode_descriptor(&name, help, None, kind)?;
        let mut shown = values.into_iter().filter(|(labels, _)| is_shown(&self.scope, labels));
        shown.try_for_each(|(labels, value)| encode(family.encode_family(&labels)?, value))
    }

    pub fn gauge(&mut self, name: &str, help: &str, value: f64) -> fmt::Result {
        let name = format!("tailbound_{name}");
        self.encoder.encode_descriptor(&name, help, None, MetricType::Gauge)?.encode_gauge(&value)
    }

    pub fn counter(&mut self, name: &str, help: &str, value: u64) -> fmt::Result {
        let name = format!("tailbound_{name}");
        let mut metric = self.encoder.encode_descriptor(&name, help, None, MetricType::Counter)?;
        metric.encode_counter::<NoLabelSet, _, u64>(&value, None)
    }

    pub fn gauges(
        &mut self,
        name: &str,
        help: &str,
        values: impl IntoIterator<Item = (Labels, f64)>,
    ) -> fmt::Result {
        self.family((name, help, MetricType::Gauge), values, |mut out, it| out.encode_gauge(&it))
    }

    pub fn counters(
        &mut self,
        name: &str,
        help: &str,
        values: impl IntoIterator<Item = (Labels, u64)>,
    ) -> fmt::Result {
        self.family((name, help, MetricType::Counter), values, |mut out, value| {
            out.encode_counter::<NoLabelSet, _, u64>(&value, None)
        })
    }
}
