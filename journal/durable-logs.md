# Logs through a keeper's death and a power cut

## A killed keeper

A keeper that died between its read of a task's FIFO and its write to the log lost that read ([RH5-3](bugs/RH5-3.md)). Bytes must leave the FIFO in the same step that puts them somewhere
that outlives the keeper. That place cannot be the disk, since secrets are not masked yet. Only the last option was built.

| Option | Outcome |
|---|---|
| `tee` the FIFO, write, then read the bytes away | The next keeper cannot tell whether they were read away, so it repeats or skips them |
| `splice` into a memfd that the reaper holds | The next keeper has another reaper, and would have to find the old one's descriptor through `/proc` |
| `splice` into a second FIFO that the reaper holds | Chosen. It has a name, so the next keeper just opens it, and its fill says whether the batch was taken out |

The bookmark names the log's offset and the redactor's state before and after the batch. The next keeper masks the batch again, and skips as many bytes as the log has beyond that offset.
The bookmark used to hold the bytes that might begin a secret. It now holds their place among the secrets, so it fits one write, which a kill cannot tear.

A batch costs eight system calls where it cost two, and a task holds two more pipes of 32 KiB. Neither was timed.

## NULs after a power cut

ext4 can commit a file's size without its bytes ([RRE-3](bugs/RRE-3.md)), and a task may print NULs too. Only the last option was built.

| Option | Outcome |
|---|---|
| Mark logs that have no NUL of their own, as 273a428 did | One printed NUL turns the repair off |
| Store the synced length, and cut NULs beyond it | Only a read syncs. So a log that nobody has read loses its task's own NULs at any restart |
| The same, only after a reboot | It loses them at a clean reboot |
| List the task's own NULs that end a sector or a write | Chosen. A false run always ends there, so a NUL in such a place is false unless it is listed |

The list is empty for text, and takes 8 bytes for each 512 at worst. If a power cut takes the list and leaves the bytes, the log is cut early, in a part that nobody had read.
