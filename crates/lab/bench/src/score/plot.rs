//! Harvest against bad windows, as SVG: a panel for each scenario and a mark for each policy.

use super::{report::by_policy, verdict::Verdict};

const COLUMNS: usize = 4;
const PANEL: (f64, f64) = (235.0, 200.0);
const AREA: (f64, f64) = (180.0, 140.0);
const LEGEND_HEIGHT: f64 = 64.0;
/// The axis of bad windows is logarithmic, and anything less is drawn here.
const LEAST_BAD_SHARE: f64 = 1e-4;
/// Told apart with the common kinds of colour blindness too.
const COLOURS: [&str; 7] =
    ["#e69f00", "#56b4e9", "#009e73", "#cc79a7", "#0072b2", "#777777", "#d55e00"];

pub(super) fn svg(verdicts: &[Verdict]) -> String {
    let policies: Vec<&str> = by_policy(verdicts).into_keys().collect();
    let colour = |policy: &str| COLOURS[policies.partition_point(|p| *p < policy) % COLOURS.len()];
    let scenarios: Vec<_> = verdicts.chunk_by(|a, b| a.scenario == b.scenario).collect();
    let width = COLUMNS as f64 * PANEL.0;
    let height = LEGEND_HEIGHT + scenarios.len().div_ceil(COLUMNS) as f64 * PANEL.1;

    let mut svg = format!(
        "<svg xmlns='http://www.w3.org/2000/svg' viewBox='0 0 {width} {height}' font-family='sans-serif' font-size='11'>\n\
         <rect width='100%' height='100%' fill='white'/>\n\
         <text x='12' y='20' font-size='13'>Harvest (up) against the share of bad windows (right). \
         Filled marks held every promise; the dashed line is the services alone.</text>\n"
    );
    for (index, policy) in policies.iter().enumerate() {
        let x = 18.0 + index as f64 * width / policies.len() as f64;
        svg += &mark(x, 42.0, policy, colour(policy), true);
        svg += &format!("<text x='{}' y='46' font-size='13'>{}</text>\n", x + 11.0, escape(policy));
    }
    for (index, verdicts) in scenarios.iter().enumerate() {
        let left = (index % COLUMNS) as f64 * PANEL.0 + 36.0;
        let top = (index / COLUMNS) as f64 * PANEL.1 + LEGEND_HEIGHT + 22.0;
        svg += &format!("<g transform='translate({left} {top})'>\n{}", axes(verdicts));
        for verdict in *verdicts {
            let (x, y) =
                (across(verdict.bad_share(|promise| &promise.shared)), up(verdict.harvest()));
            svg += &mark(x, y, &verdict.policy, colour(&verdict.policy), verdict.holds());
        }
        svg += "</g>\n";
    }
    svg + "</svg>\n"
}

fn axes(verdicts: &[Verdict]) -> String {
    let (width, height) = AREA;
    let name = escape(&verdicts[0].scenario);
    let mut svg = format!("<text y='-10' font-size='13' font-weight='bold'>{name}</text>\n");
    for (share, label) in
        [(1e-4, "≤0.01%"), (1e-3, "0.1%"), (1e-2, "1%"), (0.1, "10%"), (1.0, "100%")]
    {
        let x = across(share);
        svg += &format!("<path d='M{x:.1} 0v{height}' stroke='#ddd'/>");
        svg += &format!(
            "<text x='{x:.1}' y='{}' text-anchor='middle'>{label}</text>\n",
            height + 18.0
        );
    }
    for harvest in [0.0, 0.5, 1.0] {
        let y = up(harvest);
        svg += &format!("<path d='M0 {y}h{width}' stroke='#ddd'/>");
        svg += &format!("<text x='-10' y='{}' text-anchor='end'>{harvest}</text>\n", y + 4.0);
    }
    let alone =
        super::verdict::mean(verdicts.iter().map(|v| v.bad_share(|promise| &promise.alone)));
    svg + &format!(
        "<path d='M{:.1} 0v{height}' stroke='#333' stroke-dasharray='3'/>\n",
        across(alone)
    )
}

fn across(bad_share: f64) -> f64 {
    AREA.0 * (1.0 - bad_share.max(LEAST_BAD_SHARE).log10() / LEAST_BAD_SHARE.log10())
}

fn up(harvest: f64) -> f64 {
    AREA.1 * (1.0 - harvest)
}

/// A diamond for Tailbound and a circle for a rival.
fn mark(x: f64, y: f64, policy: &str, colour: &str, filled: bool) -> String {
    let shape = match policy {
        "tailbound" => format!("path d='M{x:.1} {y:.1}m0 -7l7 7l-7 7l-7 -7z'"),
        _ => format!("circle cx='{x:.1}' cy='{y:.1}' r='4.5'"),
    };
    format!(
        "<{shape} stroke='{colour}' stroke-width='2' fill='{}'/>\n",
        if filled { colour } else { "none" }
    )
}

fn escape(text: &str) -> String {
    text.replace('&', "&amp;").replace('<', "&lt;")
}
