//! One job's requests since its replica started.

use tailbound_sketch::SeriesSum;

use crate::Cell;

/// It stays unpacked, since every second adds to it.
#[derive(Debug, Default)]
pub(super) struct Total {
    series: SeriesSum,
    rest: Cell,
}

impl Total {
    pub fn merge(&mut self, cell: &Cell) {
        self.series.add(&cell.series);
        self.rest.merge_all_but_series(cell);
    }

    pub fn cell(&self) -> Cell {
        Cell { series: self.series.series(), ..self.rest.clone() }
    }
}
