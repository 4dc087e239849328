# BOP-3: a host did not notice that its volume disk was missing

**Found by** a model tester, at 273a428.

**How it showed.** A host started without the disk of its `--volume-dir`. It reported that it had no volumes, and made new ones beneath the mount point.
That happened if `--task-dir` was on the same disk, or if the host had had no volume yet (BOP-4).

**Cause.** A missing note of the mount point was taken for a first start. The note lay only in the task folder, and was written only once `DIR/HOST` existed.

**Fix.** The note is also kept in the data folder, and either copy stops the host. It is written from the first start, for the nearest folder that exists.

**Test.** `volume_safety::a_host_with_no_volume_yet_misses_a_disk_that_also_held_its_task_folder`. Its first form applied a job before the restarted host had been measured.

**Cost.** One more small read at each use of the volume folder. To give up a disk, an operator deletes two files.

**Left.** A host that loses both folders, and has a join token at hand, enrols afresh and knows of no disk.

**Since 0.6.0.** [Seals](../volume-seals.md) replace this mechanism, and close what was left as far as any can.
