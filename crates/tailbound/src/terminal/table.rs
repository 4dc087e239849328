//! Aligned columns.

use super::{DIM, Text, say};

/// Builds a row from anything that can be text.
#[macro_export]
macro_rules! row {
    ($($cell:expr),* $(,)?) => { vec![$($crate::terminal::Text::from($cell)),*] };
}

pub struct Table {
    headings: &'static [&'static str],
    rows: Vec<Vec<Text>>,
}

impl Table {
    pub fn new(
        headings: &'static [&'static str],
        rows: impl IntoIterator<Item = Vec<Text>>,
    ) -> Self {
        Self { headings, rows: rows.into_iter().collect() }
    }

    /// A column with nothing in it is left out.
    pub fn lines(self) -> Vec<Text> {
        let widths: Vec<usize> = (0..self.headings.len())
            .map(|column| match self.rows.iter().map(|row| row[column].width()).max() {
                None | Some(0) => 0,
                Some(widest) => widest.max(self.headings[column].len()),
            })
            .collect();
        let headings = self.headings.iter().map(|heading| Text::styled(DIM, heading)).collect();
        [headings].into_iter().chain(self.rows).map(|row| line(row, &widths)).collect()
    }

    pub fn print(self) {
        self.lines().into_iter().for_each(say);
    }
}

fn line(row: Vec<Text>, widths: &[usize]) -> Text {
    let (mut line, mut start) = (Text::default(), 0);
    for (cell, width) in row.into_iter().zip(widths).filter(|(_, width)| **width > 0) {
        if cell.width() > 0 {
            line = line.padded(start).then(cell.one_line(usize::MAX));
        }
        start += width + 2;
    }
    line
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn columns_line_up_and_a_cell_cannot_start_a_row_of_its_own() {
        let rows = [row!["checkout", "", "a\nb"], row!["db", "", ""]];
        let lines = Table::new(&["JOB", "EMPTY", "NOTE"], rows).lines();
        let lines: Vec<String> = lines
            .iter()
            .map(|line| anstream::adapter::strip_str(&line.render()).to_string())
            .collect();
        assert_eq!(lines, ["JOB       NOTE", "checkout  a b", "db"]);
    }
}
