# LST-15: a team that declares too little `cpu` gets more than its share

**Found by** a trial of fair shares.

**How it shows.** On busy hosts, a team that declared half of its use got up to 41% more. See [teams](../../docs/teams.md).

**State.** Open. No fix was tried, and it has no expected failure. It was not run again for this entry.
