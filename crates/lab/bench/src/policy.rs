//! Who runs a segment, written as `NAME`, `NAME/SETTING=VALUE/...` or `LABEL=PROGRAM`.

use std::{collections::BTreeMap, path::PathBuf, str::FromStr};

use anyhow::{Context, Error, Result, bail};

use crate::{record::Part, rivals::Rival};

/// The services with no batch work, for as long as any other policy runs.
const ALONE: &str = "alone";

#[derive(Clone, Debug)]
pub(crate) struct Policy {
    /// As it was written, less any program.
    pub label: String,
    /// `None` for Tailbound itself.
    pub rival: Option<Rival>,
    /// Another build of Tailbound.
    pub program: Option<PathBuf>,
    /// The position of a batch job that is never started, from 0.
    pub without: Option<usize>,
}

impl Policy {
    pub fn part(&self) -> Part {
        if self.label == ALONE { Part::Alone } else { Part::Shared(self.label.clone()) }
    }

    /// What runs the services or the batch jobs by themselves.
    pub fn plain() -> Self {
        Self { label: String::new(), rival: Some(Rival::Static), program: None, without: None }
    }
}

impl FromStr for Policy {
    type Err = Error;

    fn from_str(label: &str) -> Result<Self> {
        if let Some((label, program)) = label.split_once('=').filter(|it| !it.0.contains('/')) {
            let program = std::fs::canonicalize(program).context("finding the program")?;
            let (label, program) = (label.to_owned(), Some(program));
            return Ok(Self { label, rival: None, program, without: None });
        }
        let mut parts = label.split('/');
        let name = parts.next().unwrap_or_default();
        let setting = |part: &str| {
            let (key, value) = part.split_once('=')?;
            Some((key.to_owned(), value.parse().ok().filter(|v: &f64| v.is_finite() && *v >= 0.0)?))
        };
        let settings: Option<BTreeMap<String, f64>> = parts.map(setting).collect();
        let mut settings = settings.context("write each setting as /NAME=NUMBER")?;
        let without = settings.remove("without").map(|job| job as usize);
        let mut take = |key: &str, default: f64| settings.remove(key).unwrap_or(default);

        // Each default is the best that a sweep over the tuning scenarios found.
        let rival = match name {
            "tailbound" => None,
            "kubernetes" => Some(Rival::Kubernetes),
            "static" | ALONE => Some(Rival::Static),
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
                "choose from tailbound, alone, kubernetes, static, floor, koordinator, heracles, caps"
            ),
        };
        if let Some(key) = settings.keys().next() {
            bail!("{name} has no setting {key:?}");
        }
        Ok(Self { label: label.to_owned(), rival, program: None, without })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn settings_apply_and_a_misspelt_one_is_refused() {
        let policy: Policy = "heracles/slack=0.5/cooldown=7".parse().unwrap();
        assert_eq!(policy.rival, Some(Rival::Heracles { cooldown: 7.0, slack: 0.5 }));
        let old: Policy = "old=/bin/sh".parse().unwrap();
        assert_eq!((&*old.label, old.rival, old.program.is_some()), ("old", None, true));
        assert_eq!("static/without=1".parse::<Policy>().unwrap().without, Some(1));
        for bad in [
            "old=/no/such/file",
            "heracles/slak=1",
            "tailbound/slack=1",
            "caps/disk=-1",
            "caps/disk",
            "nomad",
        ] {
            assert!(bad.parse::<Policy>().is_err(), "{bad}");
        }
    }
}
