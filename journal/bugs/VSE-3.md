# VSE-3: a clone that was taken under 0.4.0 ousted its running original

**Found by** a model tester, in the fix of [BOP-13](BOP-13.md). It was never released.

**How it showed.** The original was dismissed and ended its tasks, and the clone served from its stale volume.

**Cause.** A data folder with no note of its machine was taken to be no copy.

**Fix.** Such a folder may be a copy, unless its agent has just enrolled or finds a task alive.

**Test.** `a_folder_with_no_note_may_be_a_copy_unless_it_is_known_to_be_in_place`. It takes a new argument, so only the tester's script was seen to fail without the fix.

**Cost.** At the upgrade from 0.4.0, a host with no tasks is back up to 3 s later.

**Left.** A clone that still runs 0.4.0 is always admitted, and an upgraded original then ends its tasks. Its hello is the same as that of a restarted agent of 0.4.0, which a rolling upgrade must admit.

**Still open.** The [known issues](../../docs/known-issues.md) list what is left.
