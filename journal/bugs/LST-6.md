# LST-6: at 50,000 hosts, a restarted server's history does not catch up

**Found by** [an hour's soak](../an-hour-at-fifty-thousand.md).

**How it shows.** Windows stay short, memory grows, and the history can fill the disk. See also [BST-8](BST-8.md).

**State.** Open. No fix was tried, and it has no expected failure. It was not run again for this entry.
