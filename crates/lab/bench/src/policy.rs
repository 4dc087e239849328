//! Who runs a segment, written as `NAME` or `NAME/SETTING=VALUE/...`.

use std::{collections::BTreeMap, str::FromStr};

use anyhow::{Context, Error, Result, bail};

use crate::rivals::Rival;

/// Another build of Tailbound.
pub(crate) const OTHER: &str = "other";

#[derive(Clone, Debug)]
pub(crate) struct Policy {
    /// As it was written.
    pub label: String,
    /// `None` for Tailbound itself.
    pub rival: Option<Rival>,
}

impl FromStr for Policy {
    type Err = Error;

    fn from_str(label: &str) -> Result<Self> {
        let mut parts = label.split('/');
        let name = parts.next().unwrap_or_default();
        let setting = |part: &str| {
            let (key, value) = part.split_once('=')?;
            Some((key.to_owned(), value.parse().ok().filter(|v: &f64| v.is_finite() && *v >= 0.0)?))
        };
        let settings: Option<BTreeMap<String, f64>> = parts.map(setting).collect();
        let mut settings = settings.context("write each setting as /NAME=NUMBER")?;
        let mut take = |key: &str, default: f64| settings.remove(key).unwrap_or(default);

        // Each default is the best that a sweep over the tuning scenarios found.
        let rival = match name {
            "tailbound" | OTHER => None,
            "kubernetes" => Some(Rival::Kubernetes),
            "static" => Some(Rival::Static),
            "floor" => Some(Rival::Floor { share: take("share", 0.5), hold: take("hold", 2.0) }),
            "koordinator" => Some(Rival::Koordinator { threshold: take("threshold", 1.0) }),
            "heracles" => Some(Rival::Heracles {
                cooldown: take("cooldown", 200.0),
                slack: take("slack", 0.5),
            }),
            "caps" => Some(Rival::Caps {
                cores: take("cores", 3.0) as usize,
                quota: take("quota", 3.0),
                disk_mib: take("disk", 10.0),
            }),
            _ => bail!(
                "choose from tailbound, other, kubernetes, static, floor, koordinator, heracles, caps"
            ),
        };
        if let Some(key) = settings.keys().next() {
            bail!("{name} has no setting {key:?}");
        }
        Ok(Self { label: label.to_owned(), rival })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn settings_apply_and_a_misspelt_one_is_refused() {
        let policy: Policy = "heracles/slack=0.5/cooldown=7".parse().unwrap();
        assert_eq!(policy.rival, Some(Rival::Heracles { cooldown: 7.0, slack: 0.5 }));
        for bad in ["heracles/slak=1", "tailbound/slack=1", "caps/disk=-1", "caps/disk", "nomad"] {
            assert!(bad.parse::<Policy>().is_err(), "{bad}");
        }
    }
}
