//! Reads a forecast's query as people type it.

use std::collections::BTreeSet;

use tailbound_api::ForecastQuery;
use tailbound_ledger::{HostId, Ledger};
use tailbound_model::JobRef;
use tailbound_planner::{Traffic, WhatIf};

use crate::{
    http::{ApiError, ApiResult, Scope},
    routes::find_job,
    views,
};

/// Beyond these, no measurement of today says anything.
const FACTORS: std::ops::RangeInclusive<f32> = 0.01..=100.0;

pub fn read(ledger: &Ledger, scope: &Scope, query: &ForecastQuery) -> ApiResult<WhatIf> {
    let mut what_if = WhatIf { removed: query.remove.unwrap_or(0), ..WhatIf::default() };
    let (invalid, mut for_all) = (|cause: String| ApiError::invalid("traffic", cause), None);
    if query.traffic.as_deref().is_some_and(has_lost_a_plus) {
        let cause = "a percentage follows a space, which is what + means in a URL; write %2B for +, or remove the space";
        return Err(invalid(cause.into()));
    }
    for item in items(query.traffic.as_deref()) {
        let Some((name, change)) = item.split_once('=') else {
            if for_all.replace(factor(item).map_err(invalid)?).is_some() {
                return Err(invalid("give only one change for every service".into()));
            }
            continue;
        };
        let name: JobRef = name.trim().parse().map_err(|it| ApiError::invalid("traffic", it))?;
        let job = find_job(ledger, &scope.resolve(&name)?)?;
        let change = traffic(change).map_err(invalid)?;
        let name = job.name();
        if job.stopped || !job.class().is_committed() {
            return Err(invalid(format!(
                "{name} is stopped or best-effort, so it reserves nothing"
            )));
        }
        if matches!(change, Traffic::Rate(_)) && job.spec().template.promise.is_none() {
            let fix = format!("{name} has no promise, so its rate is not known; give {name}=2x");
            return Err(invalid(fix));
        }
        if what_if.named.insert(job.id, change).is_some() {
            return Err(invalid(format!("{name} is named twice")));
        }
    }
    let own = views::services(ledger).filter(|job| scope.shows(job.name().team()));
    what_if.others = own.filter_map(|job| Some((job.id, for_all?))).collect();
    for item in items(query.lose.as_deref()) {
        what_if.lost.extend(hosts(ledger, item)?);
    }
    Ok(what_if)
}

/// Whether "+50%" may have been decoded to " 50%", which would read as half.
fn has_lost_a_plus(list: &str) -> bool {
    list.split([',', '=']).any(|part| {
        let number = part.strip_prefix(' ').and_then(|it| it.trim_end().strip_suffix('%'));
        number.is_some_and(|it| it.starts_with(|it: char| it.is_ascii_digit() || it == '.'))
    })
}

/// The items between commas. A comma between two digits is part of a number.
fn items(list: Option<&str>) -> Vec<&str> {
    let (list, mut start) = (list.unwrap_or_default(), 0);
    let is_digit = |at: usize| list.as_bytes().get(at).is_some_and(u8::is_ascii_digit);
    let commas = list.match_indices(',').map(|(at, _)| at);
    let ends = commas.filter(|at| !(is_digit(at.wrapping_sub(1)) && is_digit(at + 1)));
    let items = ends
        .chain([list.len()])
        .map(|end| list[std::mem::replace(&mut start, end + 1)..end].trim());
    items.filter(|item| !item.is_empty()).collect()
}

/// "2x", "x2", "2", "+50%", "-20%" or "150%".
fn factor(text: &str) -> Result<f32, String> {
    let number = |text: &str| text.trim().parse::<f32>().ok();
    let read = match text.trim().strip_suffix('%') {
        Some(share) if share.starts_with(['+', '-']) => number(share).map(|it| 1.0 + it / 100.0),
        Some(share) => number(share).map(|it| it / 100.0),
        None => number(text.trim().trim_matches(['x', 'X', '×'])),
    };
    let (least, most) = FACTORS.into_inner();
    read.filter(|it| FACTORS.contains(it)).ok_or_else(|| {
        format!(
            "`{text}` is no factor from {least}x to {most}x; write 2x or +50%, or for one service web=3x or web=4000rps"
        )
    })
}

/// A factor, or a rate with its unit.
fn traffic(text: &str) -> Result<Traffic, String> {
    let text = text.trim();
    if text.contains(['x', 'X', '×', '%']) {
        return factor(text).map(Traffic::Times);
    }
    if !text.contains(char::is_alphabetic) {
        return Err(format!("write {text}x for a factor, or {text}rps for a rate"));
    }
    tailbound_jobfile::parse_rate(text).map(Traffic::Rate)
}

/// Those with a label, or the one with a name.
fn hosts(ledger: &Ledger, item: &str) -> ApiResult<BTreeSet<HostId>> {
    let (key, value) = item.split_once('=').map_or(("host", item), |it| (it.0.trim(), it.1.trim()));
    let all = ledger.hosts_after("");
    let found = all.filter(|host| host.hello.labels.get(key).is_some_and(|it| it == value));
    Some(BTreeSet::from_iter(found.map(|host| host.id))).filter(|it| !it.is_empty()).ok_or_else(
        || {
            let fix =
                "give a host's name or a label such as zone=a, as `tailbound hosts` lists them";
            ApiError::invalid("lose", format!("no host matches `{item}`; {fix}"))
        },
    )
}

#[test]
fn traffic_is_read_as_people_write_it_or_refused() {
    let list = Some(" 2x, web = 4,000 rps,,api=3x,");
    assert_eq!(items(list), ["2x", "web = 4,000 rps", "api=3x"]);
    for doubled in ["2x", "2X", "x2", "2×", "2", " 2.0 x ", "+100%", "200%", "+100 %"] {
        assert_eq!(factor(doubled), Ok(2.0), "{doubled}");
    }
    assert!([" 50%", "2x,web= 50%"].into_iter().all(has_lost_a_plus));
    assert!(!["50%", "web= +50%", " 2x, web=50 %"].into_iter().any(has_lost_a_plus));
    assert_eq!(factor("-50%"), Ok(0.5));
    for bad in ["0x", "-2x", "101x", "NaN", "inf", "2,5x", "twice", "x", "-100%"] {
        assert!(factor(bad).is_err(), "{bad}");
    }
    for rate in ["4000rps", "4k", "4,000 rps", "4000/s"] {
        assert_eq!(traffic(rate), Ok(Traffic::Rate(4000)), "{rate}");
    }
    assert_eq!(traffic("2"), Err("write 2x for a factor, or 2rps for a rate".into()));
}
