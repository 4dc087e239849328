//! Model-checks the gate with bounds too large for the tests.
//!
//! `cargo run --release -p tailbound-gate --example check -- FROM TO ELECTIONS WRITES RESTARTS
//! REJOINS SLOW` takes a cluster from FROM voters to TO. SLOW is 1 to interleave roll calls.

#[path = "../tests/model/raft/mod.rs"]
#[allow(dead_code)]
mod raft;

use stateright::{Checker, Model};

fn main() {
    let numbers: Vec<u8> = std::env::args().skip(1).filter_map(|word| word.parse().ok()).collect();
    let [from, to, elections, writes, restarts, rejoins, slow] = numbers[..] else {
        eprintln!("usage: check FROM TO ELECTIONS WRITES RESTARTS REJOINS SLOW");
        std::process::exit(2);
    };
    let cluster = raft::Cluster {
        rule: raft::Rule::Gate,
        budget: raft::Budget { elections, writes, restarts, rejoins },
        rosters: raft::rosters(from.into(), to.into()),
        slow_roll_calls: slow == 1,
    };
    let threads = std::thread::available_parallelism().map_or(1, usize::from);
    let checked = cluster.checker().threads(threads).spawn_dfs().join();
    checked.assert_properties();
    println!("{numbers:?}: no commit is lost in {} states", checked.unique_state_count());
}
