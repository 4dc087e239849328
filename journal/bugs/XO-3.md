# XO-3: a replica started beside another writer

**Found by** a model tester, at 5d7a47e3.

**How it showed.** Redis was run by hand on a stopped replica's volume. The replica started beside it, on the same append-only file.

**Cause.** The check was made for daemons that an agent had lost. It was skipped once a root agent knew the folder, and after `volume accept`.

**Fix.** Every start makes the check, and again after an image's pull. A file is also known when its writer sees the volume at another path, as a container does: by the end of its path, and then its inode.

**Tests.** `a_replica_waits_for_another_writer_though_its_agent_knows_it_and_it_was_accepted`, and the one in `volumes/writers.rs`.

**Cost.** Each start of a replica with volumes reads every process's descriptors.

**Left.** An agent without root cannot read another user's descriptors (ZA-2). A lease on each file would tell, but takes a walk, and was not tried. A writer is also missed if it has mounted only a folder inside the volume, under another name, or has mapped a file and closed it.
To match every open file by inode would take a walk of the volume at each restart, and to read every process's mappings would stall those processes.
