# XS-4: a short disk deleted every hour's counts

**Found by** a model tester.

**How it showed.** On a new cluster with 14% free, `report` went from 19,071 requests to none two minutes after the hour. `doctor` passed.

**Cause.** A short disk's limit was the size that the history had when the disk was first seen short, which was a few KiB. Upkeep treated that limit like `--history-size`, and dropped hours.

**Fix.** The limit follows from the free room, and costs only detail. `doctor` fails while it does. See [the essay](../late-imports-and-short-disks.md).

**Test.** `disks_cost_the_oldest_detail_and_no_count_however_short_they_are` in `core/history`, and `a_short_disk_costs_detail_and_no_count_and_the_server_says_so_until_it_has_room` in `node/historian`.

**Cost.** A disk that cannot hold even the hours' counts now stops the history instead of dropping them.
