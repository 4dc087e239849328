//! OTLP's JSON encoding.
//!
//! Besides what OTLP specifies, this reads what a general protobuf library writes (enum names and
//! snake_case keys), since ignoring those would answer "accepted" and measure nothing.

use std::{borrow::Cow, fmt};

use serde::{
    Deserialize, Deserializer,
    de::{self, DeserializeSeed, IgnoredAny, MapAccess, SeqAccess, Visitor},
};
use serde_json::value::RawValue;
use tailbound_requests::Names;

use super::{Malformed, RawSpan, STATUS_ERROR, attributes};
use crate::request::Signal;

/// A key in its two spellings.
pub(crate) type Key = [&'static str; 2];

/// The keys that lead from an export through resources and scopes to its items.
pub(crate) fn path_to_items(signal: Signal) -> &'static [Key] {
    match signal {
        Signal::Traces => {
            &[["resourceSpans", "resource_spans"], ["scopeSpans", "scope_spans"], ["spans"; 2]]
        }
        Signal::Metrics => &[
            ["resourceMetrics", "resource_metrics"],
            ["scopeMetrics", "scope_metrics"],
            ["metrics"; 2],
        ],
        Signal::Logs => &[
            ["resourceLogs", "resource_logs"],
            ["scopeLogs", "scope_logs"],
            ["logRecords", "log_records"],
        ],
    }
}

/// A string that is borrowed from the body unless it has escapes.
#[derive(Default, Deserialize)]
struct Text<'a>(#[serde(borrow)] Cow<'a, str>);

/// A 64-bit number or an enum, either of which may be written as a number or as a string.
#[derive(Clone, Copy, Default)]
struct Number(u64);

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct Span<'a> {
    #[serde(borrow)]
    name: Option<Text<'a>>,
    #[serde(borrow, alias = "trace_state")]
    trace_state: Option<Text<'a>>,
    #[serde(borrow, alias = "parent_span_id")]
    parent_span_id: Option<Text<'a>>,
    #[serde(borrow, alias = "span_id")]
    span_id: Option<Text<'a>>,
    #[serde(borrow, alias = "trace_id")]
    trace_id: Option<Text<'a>>,
    #[serde(borrow)]
    attributes: Option<Attributes<'a>>,
    flags: Option<Number>,
    kind: Option<Number>,
    #[serde(alias = "start_time_unix_nano")]
    start_time_unix_nano: Option<Number>,
    #[serde(alias = "end_time_unix_nano")]
    end_time_unix_nano: Option<Number>,
    status: Option<Status>,
}

#[derive(Deserialize)]
struct Status {
    code: Option<Number>,
}

/// The attributes that matter, one of each. An odd value costs only its own attribute.
#[derive(Default)]
struct Attributes<'a>([Option<(attributes::Key, AnyValue<'a>)>; attributes::Key::COUNT]);

#[derive(Deserialize)]
struct KeyValue<'a> {
    #[serde(borrow)]
    key: Option<Text<'a>>,
    #[serde(borrow)]
    value: Option<&'a RawValue>,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct AnyValue<'a> {
    #[serde(borrow, alias = "string_value")]
    string_value: Option<Text<'a>>,
    #[serde(alias = "int_value")]
    int_value: Option<Number>,
}

impl<'de: 'a, 'a> Deserialize<'de> for Attributes<'a> {
    fn deserialize<D: Deserializer<'de>>(input: D) -> Result<Self, D::Error> {
        input.deserialize_any(Self::default())
    }
}

impl<'de: 'a, 'a> Visitor<'de> for Attributes<'a> {
    type Value = Self;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a list of attributes")
    }

    fn visit_seq<A: SeqAccess<'de>>(mut self, mut list: A) -> Result<Self, A::Error> {
        while let Some(KeyValue { key, value }) = list.next_element()? {
            if let Some((key, value)) =
                key.and_then(|key| attributes::Key::of(key.0.as_bytes())).zip(value)
            {
                self.0[key as usize] =
                    serde_json::from_str(value.get()).ok().map(|value| (key, value));
            }
        }
        Ok(self)
    }

    /// Some hand-written exporters give them as an object, which OTLP does not have.
    fn visit_map<A: MapAccess<'de>>(self, fields: A) -> Result<Self, A::Error> {
        IgnoredAny.visit_map(fields).map(|_| self)
    }
}

pub(super) fn spans(export: &[u8], mut visit: impl FnMut(RawSpan<'_>)) -> Result<(), Malformed> {
    items(Signal::Traces, export, |span: Span<'_>| {
        let number = |field: Option<Number>| field.unwrap_or_default().0;
        let (name, trace_state) =
            (span.name.unwrap_or_default(), span.trace_state.unwrap_or_default());
        let mut raw = RawSpan {
            names: Names { name: name.0.as_bytes(), ..Names::default() },
            id: id(span.span_id),
            parent: id(span.parent_span_id),
            trace: id(span.trace_id),
            flags: number(span.flags) as u32,
            trace_state: trace_state.0.as_bytes(),
            kind: number(span.kind) as i32,
            start_unix_nanos: number(span.start_time_unix_nano),
            end_unix_nanos: number(span.end_time_unix_nano),
            failed: number(span.status.and_then(|status| status.code)) as i32 == STATUS_ERROR,
            ..RawSpan::default()
        };
        for (key, value) in span.attributes.iter().flat_map(|all| &all.0).flatten() {
            value.string_value.iter().for_each(|text| key.set_text(&mut raw, text.0.as_bytes()));
            value.int_value.iter().for_each(|number| key.set_number(&mut raw, number.0));
        }
        visit(raw);
    })
}

/// The last 8 bytes of an identifier in hex, or 0.
fn id(text: Option<Text<'_>>) -> u64 {
    let last = |Text(text): Text<'_>| {
        u64::from_str_radix(text.get(text.len().checked_sub(16)?..)?, 16).ok()
    };
    text.and_then(last).unwrap_or(0)
}

pub(super) fn check(
    signal: Signal,
    export: &[u8],
    mut each: impl FnMut(),
) -> Result<(), Malformed> {
    items(signal, export, |_: IgnoredAny| each())
}

fn items<'a, T: Deserialize<'a>>(
    signal: Signal,
    export: &'a [u8],
    mut visit: impl FnMut(T),
) -> Result<(), Malformed> {
    if export.is_empty() {
        return Ok(());
    }
    let mut input = serde_json::Deserializer::from_slice(export);
    let export = Message { path: path_to_items(signal), visit: &mut visit };
    export.deserialize(&mut input).and_then(|()| input.end()).map_err(malformed)
}

pub(crate) fn malformed(error: serde_json::Error) -> Malformed {
    // The error may quote a string from the body, which has no bound on its length.
    Malformed(format!("the body is not OTLP JSON: {:.200}", error.to_string()))
}

/// An object whose items are found by following `path`, or an item itself if that is empty.
struct Message<'v, T> {
    path: &'static [Key],
    visit: &'v mut dyn FnMut(T),
}

/// A list of [`Message`]s, or null.
struct List<'v, T>(Message<'v, T>);

impl<'a, T: Deserialize<'a>> DeserializeSeed<'a> for Message<'_, T> {
    type Value = ();

    fn deserialize<D: Deserializer<'a>>(self, input: D) -> Result<(), D::Error> {
        if self.path.is_empty() {
            T::deserialize(input).map(self.visit)
        } else {
            input.deserialize_map(self)
        }
    }
}

impl<'a, T: Deserialize<'a>> Visitor<'a> for Message<'_, T> {
    type Value = ();

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "an object with {:?}", self.path[0][0])
    }

    fn visit_map<A: MapAccess<'a>>(self, mut fields: A) -> Result<(), A::Error> {
        while let Some(Text(key)) = fields.next_key()? {
            if self.path[0].contains(&&*key) {
                fields
                    .next_value_seed(List(Message { path: &self.path[1..], visit: self.visit }))?;
            } else {
                fields.next_value::<IgnoredAny>()?;
            }
        }
        Ok(())
    }
}

impl<'a, T: Deserialize<'a>> DeserializeSeed<'a> for List<'_, T> {
    type Value = ();

    fn deserialize<D: Deserializer<'a>>(self, input: D) -> Result<(), D::Error> {
        input.deserialize_any(self)
    }
}

impl<'a, T: Deserialize<'a>> Visitor<'a> for List<'_, T> {
    type Value = ();

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a list")
    }

    fn visit_unit<E>(self) -> Result<(), E> {
        Ok(())
    }

    fn visit_seq<A: SeqAccess<'a>>(self, mut list: A) -> Result<(), A::Error> {
        let Message { path, visit } = self.0;
        while list.next_element_seed(Message { path, visit })?.is_some() {}
        Ok(())
    }
}

impl<'a> Deserialize<'a> for Number {
    fn deserialize<D: Deserializer<'a>>(input: D) -> Result<Self, D::Error> {
        input.deserialize_any(Number::default())
    }
}

impl Visitor<'_> for Number {
    type Value = Number;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a whole number from 0 up")
    }

    fn visit_u64<E>(self, number: u64) -> Result<Number, E> {
        Ok(Number(number))
    }

    /// Languages without 64-bit integers write a time as `1.8e18`.
    fn visit_f64<E: de::Error>(self, number: f64) -> Result<Number, E> {
        let whole = number.fract() == 0.0 && (0.0..u64::MAX as f64).contains(&number);
        let refusal = || E::invalid_value(de::Unexpected::Float(number), &self);
        whole.then_some(Number(number as u64)).ok_or_else(refusal)
    }

    fn visit_str<E: de::Error>(self, text: &str) -> Result<Number, E> {
        Ok(Number(match text {
            "SPAN_KIND_UNSPECIFIED" | "STATUS_CODE_UNSET" => 0,
            "SPAN_KIND_INTERNAL" | "STATUS_CODE_OK" => 1,
            "SPAN_KIND_SERVER" | "STATUS_CODE_ERROR" => 2,
            "SPAN_KIND_CLIENT" => 3,
            "SPAN_KIND_PRODUCER" => 4,
            "SPAN_KIND_CONSUMER" => 5,
            _ => text.parse().map_err(|_| E::invalid_value(de::Unexpected::Str(text), &self))?,
        }))
    }
}
