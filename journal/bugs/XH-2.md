# XH-2, XH-8: a batch job's image filled the disk, and a stopped pull left its bytes

**Found by** a model tester.

**How it showed.** A batch job's image was larger than the room on the disk. A guaranteed service's writes to its volume got `ENOSPC` at each try. A job that was stopped during its pull left 130 MiB in `/var/tmp`.

**Cause.** Nothing watched the disk during a pull, and a podman that is killed does not delete its downloads.

**Fix.** The agent asks podman where its store and its downloads are, and looks at both disks every 10 ms. Any pull ends where a `fetch` does, just before the disk counts as full.
A best-effort task's pull ends as soon as the reserve is touched, once the disk has lost as much as a job can be blamed for. Each pull downloads into a folder of its own, which the agent deletes.

**Test.** `container_store::a_pull_that_does_not_fit_ends_before_the_disk_is_full_and_leaves_nothing`, with a real registry.

**Cost.** One more run of podman for each pull.

**Left.** The agent cannot tell a pull's bytes from what others write meanwhile, so a small image can be blamed on a disk that others are filling. An agent that is killed during a pull still leaves that folder.
The pull still runs outside the task's limits (XH-1), and ended jobs' images are never deleted (XH-4).
