//! The rival to the queueing formula: a curve fitted to the measured tails, with no theory of the program.

use tailbound_client::api::Capacity;

/// Nine tenths of the rate at which `base + slope * rate / (limit - rate)` reaches the target, for the
/// curve that is nearest to the measured points by least squares.
pub fn rate(capacity: &Capacity) -> Option<f64> {
    let own = capacity.points.iter().filter(|point| point.origin.tells_tail());
    let points: Vec<_> = own.map(|point| (point.rate, point.tail_ms)).collect();
    let (top, count) = (points.last()?.0, points.len() as f64);
    let fits = (1..400).filter_map(|step| {
        let limit = top * 1.01_f64.powi(step);
        let xy: Vec<_> = points.iter().map(|(rate, tail)| (rate / (limit - rate), *tail)).collect();
        let mean =
            |of: &dyn Fn(f64, f64) -> f64| xy.iter().map(|(x, y)| of(*x, *y)).sum::<f64>() / count;
        let (x0, y0) = (mean(&|x, _| x), mean(&|_, y| y));
        let slope = mean(&|x, y| (x - x0) * (y - y0)) / mean(&|x, _| (x - x0).powi(2));
        let base = y0 - slope * x0;
        (slope > 0.0).then(|| (mean(&|x, y| (base + slope * x - y).powi(2)), base, slope, limit))
    });
    let (_, base, slope, limit) = fits.min_by(|a, b| a.0.total_cmp(&b.0))?;
    let x = (capacity.target_ms? - base) / slope;
    Some((0.9 * limit * x / (1.0 + x)).round())
}
