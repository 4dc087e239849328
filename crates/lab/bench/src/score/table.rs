//! Prints Markdown tables.

pub(super) fn head<'a>(columns: impl IntoIterator<Item = &'a str>) {
    let columns = Vec::from_iter(columns);
    println!("\n| {} |\n|---|{}", columns.join(" | "), "--:|".repeat(columns.len() - 1));
}

pub(super) fn row(cells: impl IntoIterator<Item = String>) {
    println!("| {} |", Vec::from_iter(cells).join(" | "));
}

pub(super) fn percent(share: f64) -> String {
    format!("{:.1}%", share * 100.0)
}
