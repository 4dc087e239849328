//! Prints the scorecard, or a part of what it is made from.

use std::{fs, path::PathBuf};

use clap::Parser;
use tailbound_controller::Policy;
use tailbound_judge::scorecard::{self, Choice};

#[derive(Parser)]
struct Options {
    #[command(flatten)]
    choice: Choice,
    /// Score a policy with other tunables, as in `risk=0.2,growth=3`. It may be given several times.
    #[arg(long, value_parser = policy)]
    set: Vec<Policy>,
    /// Score the rivals, for `rivals.txt`.
    #[arg(long)]
    rivals: bool,
    /// The rivals' rows and an earlier controller's, for another seed or another comparison.
    #[arg(long, num_args = 2)]
    against: Vec<PathBuf>,
    /// Print every tick.
    #[arg(long, requires = "only")]
    trace: bool,
}

fn policy(settings: &str) -> Result<Policy, String> {
    let mut policy = Policy::default();
    for setting in settings.split(',').filter(|it| !it.is_empty()) {
        let (name, value) = setting.split_once('=').ok_or("write each as NAME=NUMBER")?;
        let known = policy.tunables().into_iter().find(|(known, _)| *known == name);
        *known.ok_or(format!("there is no tunable {name:?}"))?.1 =
            value.parse().map_err(|_| format!("{value:?} is not a number"))?;
    }
    Ok(policy)
}

fn main() -> std::io::Result<()> {
    let Options { choice, mut set, rivals, against, trace } = Options::parse();
    if rivals {
        print!("{}", scorecard::rival_rows(&choice));
        return Ok(());
    }
    let [rivals, earlier] = match &against[..] {
        [rivals, earlier] => [fs::read_to_string(rivals)?, fs::read_to_string(earlier)?],
        _ => [scorecard::RIVALS, scorecard::EARLIER].map(str::to_owned),
    };
    set.extend(set.is_empty().then(Policy::default));
    for rows in scorecard::rows(&choice, &set, trace) {
        println!("{rows}{}", scorecard::totals(&rows, &rivals, &earlier));
    }
    Ok(())
}
