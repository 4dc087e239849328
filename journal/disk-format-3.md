# Opening the data of disk format 2

[Format 1](disk-format-2.md) is replayed by a frozen copy of the ledger. Format 3 changes only a few rules, so a second copy was not worth 3,000 lines.
An entry's first byte is its format. Those of format 2 are applied by today's code with one flag set, and each changed rule keeps its old branch.
All new state is in one struct, which is stored after the rest and emptied after each such entry. `crates/core/ledger/src/added.rs` has the recipe.

The risk is a rule that changes without its branch. So the released planner's own tests, and 24 seeds of random requests with volume orders, inventories
and schedules, were run with a recorder: 203 logs, with a hash of the released state after every entry. `crates/core/ledger/tests/format_2.rs` replays them,
with a snapshot and a restart after every entry. With the branches for volume orders taken out, it failed at entry 42 of a random log.

The released program also recorded a data folder and a backup, which are opened, recovered and restored, and its code a latency history, whose format did not change.
