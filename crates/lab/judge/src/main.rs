//! Prints the scorecard, or a part of what it is made from.

use clap::Parser;
use tailbound_judge::scorecard::{self, Choice};

#[derive(Parser)]
struct Options {
    #[command(flatten)]
    choice: Choice,
    /// Score the rivals.
    #[arg(long)]
    rivals: bool,
    /// Print every tick.
    #[arg(long, requires = "only")]
    trace: bool,
}

fn main() {
    let Options { choice, rivals, trace } = Options::parse();
    print!(
        "{}",
        if rivals { scorecard::rival_rows(&choice) } else { scorecard::rows(&choice, trace) }
    );
}
