# XO-6: a `history.redb` that belonged to root was given up

**Found by** a model tester.

**How it showed.** The history began empty after 20 s, and a later `chown` imported nothing.

**Cause.** The file was opened for writing, and the import had one chance.

**Fix.** The file is only read, and what redb writes as it repairs one stays in memory. A file that cannot be read fails `doctor`, and is imported once it can. See [the essay](../late-imports-and-short-disks.md).

**Test.** `a_history_that_cannot_be_read_holds_nothing_up_and_is_imported_once_it_can` in `node/historian`. It replaces a test which asked that such a file hold up the history.
