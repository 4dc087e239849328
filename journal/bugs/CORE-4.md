# CORE-4: a copy of the only server acknowledged writes beside it

**Found by** a model tester.

**How it showed.** The folder of a running cluster of one was started on another machine. It led, and answered 200 to writes that the first never had.

**Cause.** A server looked for a namesake only at the address that it advertises, and left the rest to peers. It had none.

**Fix.** It also asks the address that its log has for it. If the original runs there, the copy records that and takes no part, even after
the original has stopped, since nobody could bring it up to date. `--recover` is the order to use it all the same. If the original was out of
reach, the copy serves, as a moved server must. It keeps asking for as long as that process runs, and stops when an older process answers.

**Test.** `a_copy_of_the_only_server_takes_no_part_even_after_the_original_has_stopped`, which fails against c88506b. The script passes.

**Cost.** A start at a new address takes up to 2 s longer if the old address drops packets.

A cluster that is [meant to have several servers](../server-count.md) never has an only server that serves, so no copy of it does.

**Left.** In a true cluster of one, a copy cannot be told from a move if the original is down or out of reach until one of the two restarts.

**Expected failure.** `tests/known-bugs/moves/core-4-copy-of-the-only-server.py` shows what is open.

**Later.** [Relays and hosts became witnesses](../witnesses.md). Only a cluster with no witness of the lost writes is still affected.
