# CHK-2: a new keeper showed the rest of a secret

**Found by** a model tester at c88506b.

**How it showed.** A task's output broke off inside a secret, the keeper was replaced, and the log showed 26 of the secret's 29 characters.

**Cause.** The possible start of a secret was held back in the keeper's memory alone.

**Fix.** What is held back is stored beside the FIFO (`keeper/bookmark.rs`), and marked as unknown while a read is under way. A keeper that finds it
unknown, as after a kill in mid-copy or an upgrade, masks any end of a secret with which its first read begins.

Leaving the bytes in the FIFO was not tried: a long secret could fill it, and block the task.

**Tests.** `separation::a_secret_that_straddles_a_change_of_keeper_is_masked` fails on the earlier program. Unit tests in `redact.rs` and `output.rs` try every cut.

**Cost.** A file for each task, and for a task with secrets three small writes with each read. Neither was timed. After such a kill, or the upgrade,
a character or two that only look like a secret's end may be masked.

**Left.** A keeper that is killed between a read and its write still loses that piece of the log.

**Later.** [RH5-3](RH5-3.md) closed most of what this left, and has the rest.
