//! Cutting a trace export down to a share of its traces.
//!
//! The choice depends on the trace ID alone, so every host keeps the same traces and they arrive
//! whole. What is kept is copied byte for byte, including fields that this build has never heard of.

use std::{borrow::Cow, collections::BTreeMap, str::FromStr};

use anyhow::Context;
use bytes::Bytes;
use serde::Deserialize;
use serde_json::value::{RawValue, to_raw_value};

use crate::{
    batch::SAMPLING_RANGE,
    decode::{Malformed, json, protobuf},
    request::{Encoding, Signal},
};

/// A share of all traces, from none to all.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TraceShare {
    /// A trace is kept if the last 56 bits of its ID, the random ones, are at least this.
    threshold: u64,
}

impl FromStr for TraceShare {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Self> {
        let share = match text.trim().strip_suffix('%') {
            Some(percent) => percent.trim().parse().map(|percent: f64| percent / 100.0),
            None => text.trim().parse(),
        };
        let share = share.ok().filter(|share| (0.0..=1.0).contains(share));
        let share = share.context("give a share from 0% to 100%, or from 0 to 1")?;
        Ok(Self { threshold: ((1.0 - share) * SAMPLING_RANGE as f64) as u64 })
    }
}

impl TraceShare {
    /// `export` with only the spans of this share of traces. Empty if there are none.
    pub(crate) fn of(self, encoding: Encoding, export: Bytes) -> Result<Bytes, Malformed> {
        if self.threshold == 0 {
            return Ok(export);
        }
        Ok(match encoding {
            Encoding::Protobuf => self.of_protobuf(&export, &protobuf::PATH_TO_ITEMS)?,
            Encoding::Json => serde_json::from_slice(&export)
                .and_then(|export| self.of_json(export, json::path_to_items(Signal::Traces)))
                .map_err(json::malformed)?
                .map(|kept| kept.get().as_bytes().to_vec().into()),
        }
        .map_or_else(Bytes::new, |kept| kept.into_owned().into()))
    }

    fn keeps(self, trace_id: &[u8]) -> bool {
        let tail = trace_id.last_chunk().map_or(0, |tail| u64::from_be_bytes(*tail));
        tail % SAMPLING_RANGE >= self.threshold
    }

    /// What is left of `message`, whose spans lie at the end of `path`, if any span is.
    fn of_protobuf<'a>(
        self,
        message: &'a [u8],
        path: &[u64],
    ) -> Result<Option<Cow<'a, [u8]>>, Malformed> {
        let Some((&children, path)) = path.split_first() else {
            let mut keep = false;
            protobuf::each(message, protobuf::number::TRACE_ID, |trace_id| {
                keep = self.keeps(trace_id);
                Ok(())
            })?;
            return Ok(keep.then_some(message.into()));
        };
        let (mut rest, mut kept, mut any_span) = (message, Vec::new(), false);
        while !rest.is_empty() {
            let before = rest;
            let (number, value) = protobuf::take_field(&mut rest)?;
            if number != children {
                kept.extend_from_slice(&before[..before.len() - rest.len()]);
            } else if let Some(child) = self.of_protobuf(value.bytes()?, path)? {
                kept.push((children << 3 | 2) as u8);
                prost::encode_length_delimiter(child.len(), &mut kept).expect("a Vec grows");
                kept.extend_from_slice(&child);
                any_span = true;
            }
        }
        Ok(any_span.then_some(kept.into()))
    }

    /// The same as [`TraceShare::of_protobuf`].
    fn of_json<'a>(
        self,
        message: &'a RawValue,
        path: &[json::Key],
    ) -> serde_json::Result<Option<Cow<'a, RawValue>>> {
        #[derive(Deserialize)]
        struct Span {
            #[serde(rename = "traceId", alias = "trace_id")]
            trace_id: Option<String>,
        }

        let Some((keys, path)) = path.split_first() else {
            let Span { trace_id } = Deserialize::deserialize(message)?;
            let trace_id = hex::decode(trace_id.unwrap_or_default()).unwrap_or_default();
            return Ok(self.keeps(&trace_id).then_some(Cow::Borrowed(message)));
        };
        let mut fields = BTreeMap::<String, &RawValue>::deserialize(message)?;
        let mut kept = Vec::new();
        for children in keys.map(|key| fields.remove(key)).into_iter().flatten() {
            for child in Option::<Vec<&RawValue>>::deserialize(children)?.unwrap_or_default() {
                kept.extend(self.of_json(child, path)?);
            }
        }
        if kept.is_empty() {
            return Ok(None);
        }
        let kept = to_raw_value(&kept)?;
        fields.insert(keys[0].into(), &kept);
        Ok(Some(Cow::Owned(to_raw_value(&fields)?)))
    }
}
