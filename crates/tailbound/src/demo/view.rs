//! Draws the demo: a chart on a terminal, and a line a second elsewhere.

use anstyle::Style;

use super::{
    cast::{BATCH_JOBS, SERVICE, TARGET},
    story::{Headline, Row, Story},
};
use crate::terminal::{
    BAD, BOLD, DIM, GOOD, Live, Text, WARN, say,
    words::{self, grouped},
};

const BARS: [char; 9] = [' ', '▁', '▂', '▃', '▄', '▅', '▆', '▇', '█'];
/// Each row of the chart is five times the one below, so that the target lies on an edge.
const ROW_TOPS_MS: [f64; 5] = [625.0, 125.0, 25.0, 5.0, 1.0];
const HEADLINE_INDENT: usize = 19;
const LABEL_WIDTH: usize = 11;
/// The labels on the left and the figures on the right.
const MARGINS: usize = LABEL_WIDTH + 16;

pub struct View {
    live: Option<Live>,
    seconds: usize,
    printed: usize,
}

impl View {
    pub fn new(seconds: u64) -> Self {
        Self { live: Live::open(), seconds: seconds as usize, printed: 0 }
    }

    /// Leaves the whole story on the screen, with the headlines that had to make room for later ones.
    pub fn finish(mut self, story: &Story) {
        let Some(mut live) = self.live.take() else { return self.show(story) };
        live.draw(Vec::new());
        screen(story.rows(), self.seconds, usize::MAX).into_iter().for_each(say);
    }

    pub fn show(&mut self, story: &Story) {
        let rows = story.rows();
        match &mut self.live {
            Some(live) => live.draw(screen(rows, self.seconds, Live::size().1)),
            None => {
                for (second, row) in rows.iter().enumerate().skip(self.printed) {
                    row.before.iter().map(plain_headline).for_each(say);
                    say(plain_line(second, row));
                    row.after.iter().map(plain_headline).for_each(say);
                }
                self.printed = rows.len();
            }
        }
    }
}

fn plain_headline(headline: &Headline) -> Text {
    headline.label.clone().then(format!(": {}", headline.text))
}

fn wrapped_headline(second: usize, headline: &Headline, columns: usize) -> Vec<Text> {
    let mut start =
        Text::styled(DIM, format!("{second:>4} s  ")).then(headline.label.clone()).then(" ");
    let lines = textwrap::wrap(&headline.text, columns.saturating_sub(HEADLINE_INDENT));
    lines.iter().map(|line| std::mem::take(&mut start).padded(HEADLINE_INDENT).then(line)).collect()
}

fn plain_line(second: usize, row: &Row) -> String {
    let verdict = if row.latency.is_breach() { "OVER" } else { "ok" };
    let work = BATCH_JOBS.iter().zip(row.work);
    let work: String =
        work.map(|(job, work)| format!("  {} {:>5}/s", job.name, grouped(work))).collect();
    format!(
        "{:>4} s  p99 {:>8} {verdict:<4} {:>6} requests{work}{}",
        second + 1,
        words::millis(row.tail_ms()),
        grouped(row.latency.count()),
        if row.throttled { "  throttled" } else { "" }
    )
}

fn screen(rows: &[Row], seconds: usize, height: usize) -> Vec<Text> {
    let columns = Live::size().0;
    let room = columns.saturating_sub(MARGINS).max(1);
    let chart = Chart {
        rows: &rows[rows.len().saturating_sub(room)..],
        width: seconds.min(room),
        repeat: (room / seconds).clamp(1, 3),
    };
    let Some(now) = rows.last() else { return Vec::new() };
    let mut lines = vec![
        Text::styled(BOLD, format!("{SERVICE}'s p99, as its client sees it"))
            .then(Text::styled(DIM, format!("   {} of {seconds} s", rows.len()))),
    ];
    lines.extend(chart.latency(now));
    for (job, name) in BATCH_JOBS.iter().map(|job| job.name).enumerate() {
        let best = rows.iter().map(|row| row.work[job]).max().unwrap_or(0).max(1) as f64;
        let bars =
            chart.line(name, |row| (Style::new(), bar((row.work[job] as f64 / best).min(0.875))));
        lines.push(bars.then(format!("{} work/s", grouped(now.work[job]))));
    }
    lines.push(chart.line("throttled", |row| (WARN, if row.throttled { '━' } else { ' ' })));
    lines.push(Text::default());

    let headlines = rows.iter().enumerate().flat_map(|(second, row)| {
        let before = row.before.iter().map(move |headline| (second, headline));
        let all = before.chain(row.after.iter().map(move |headline| (second + 1, headline)));
        all.flat_map(|(second, headline)| wrapped_headline(second, headline, columns))
    });
    let headlines: Vec<Text> = headlines.collect();
    let hidden = headlines.len().saturating_sub(height.saturating_sub(lines.len()));
    lines.extend(headlines.into_iter().skip(hidden));
    lines
}

struct Chart<'a> {
    rows: &'a [Row],
    /// In seconds.
    width: usize,
    /// Columns for each second.
    repeat: usize,
}

impl Chart<'_> {
    fn line(&self, label: &str, cell: impl Fn(&Row) -> (Style, char)) -> Text {
        let label = Text::styled(DIM, format!("{label:>width$} │", width = LABEL_WIDTH - 2));
        let cells = self.rows.iter().map(cell);
        let line = cells.fold(label, |line, (style, mark)| {
            line.then(Text::styled(style, mark.to_string().repeat(self.repeat)))
        });
        line.padded(LABEL_WIDTH + self.width * self.repeat + 1)
    }

    fn latency(&self, now: &Row) -> Vec<Text> {
        let style = |row: &Row| if row.latency.is_breach() { BAD } else { GOOD };
        let target_ms = TARGET.latency.as_secs_f64() * 1e3;
        let line = |top_ms: f64| {
            let line = self.line(&format!("{top_ms} ms"), |row| {
                match bar(1.0 + (row.tail_ms() / top_ms).log(5.0)) {
                    ' ' if top_ms == target_ms => (DIM, '▔'),
                    mark => (style(row), mark),
                }
            });
            match top_ms {
                _ if top_ms == target_ms => line.then(Text::styled(DIM, "target")),
                1.0 => line.then(Text::styled(style(now), words::millis(now.tail_ms()))),
                _ => line,
            }
        };
        ROW_TOPS_MS.map(line).into()
    }
}

fn bar(share: f64) -> char {
    BARS[(share.clamp(0.0, 1.0) * 8.0).ceil() as usize]
}
