# TD-1 and TD-3: a private /tmp showed the wrong entries of the host

**Found by** a model tester, before the change of PUB-7 was released.

**How it showed.** The host's `/tmp` is a tmpfs.

- TD-1: under 273a428 a service bound `/tmp/app.sock`, which it unlinks at each start. After the upgrade it never started again: `Operation not permitted`.
- TD-3: `/tmp/out` belonged to root and the job's group, with mode 770. A batch task ran `mkdir -p /tmp/out`, wrote its result and succeeded. The result was gone.

**Cause.** The host's entries are bind mounts, which cannot be removed. They were chosen by their owner and by the permissions of others.
So the job's own leftovers were shown, and its group's folder was not.

**Options.**

| Option | Why not, or what it does |
|---|---|
| Copy the job's own files in | Each start would get the same stale file, of any size |
| Hide all that the job's user owns | A folder that an operator gave to the job would turn private, and lose what is written there |
| **Hide what has the job's user and group, unless it is a folder, and heed the group's permissions** | Chosen |

**Test.** `hosts/memory.rs`: `a_task_can_replace_the_files_that_its_job_left_in_a_tmpfs_and_writes_to_its_groups_folder`.

**Left.** A folder that a task made at the top of `/tmp` before the upgrade can be used and emptied, but not removed, until the host deletes it or reboots.

**Still open.** The [known issues](../../docs/known-issues.md) list what is left.
