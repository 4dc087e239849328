# BST-8: the history took the log's room

**Found by** a model tester, at 273a428.

**How it showed.** A disk was short for a minute, and then a little room was freed. The history wrote its whole backlog, the disk filled, and every write got 503.

**Cause.** The free room was compared with the reserve only before a transaction, whatever its size. On a disk under 320 MiB, or with a large snapshot, the reserve was also less than the log needs.

**Fix.** A transaction asks the disk before each slice, and is given up before it would touch the reserve (`archive/src/room.rs`). The reserve is at least twice what the log needs to take writes.

**Test.** `a_backlog_leaves_the_log_its_room_and_loses_nothing` and `a_log_that_needs_more_than_its_share_of_a_small_disk_gets_it` in the archive's `no_room.rs`. The older test there expected a backlog to fill the disk. It now reaches a full disk through a link.

**Cost.** One `statvfs` for each slice. The history stays unwritten until its whole backlog fits, and queries of those seconds get 503 meanwhile.

**Wrong turns.** The tester's script passed once on 0.4.0, since it freed too little for the backlog to be tried. A copy that frees up to 64 MiB showed the bug, and passes now.

**Left.** The file gives no room back. `--history-size` bounds neither what is also in memory nor the pages that a large transaction replaces, so the file can outgrow it, as was seen at 50,000 hosts. That was not run again.

**Still open.** The [known issues](../../docs/known-issues.md) list what is left.
