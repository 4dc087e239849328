# RHS-8: an unreadable `setup` file stops `agent-teardown`

**Found by** a model tester, at b6c44a8c.

**How it showed.** The `setup` file in a host's task folder could not be read. `agent-teardown` failed, and the tasks ran on.

**Cause.** The fix of [REV-8](REV-8.md) caused it. A read error there no longer means that the file is absent, and the error does not name the cure.

**Open.** No fix has been tried yet.

**Test.** `rhs-8-unreadable-setup-blocks-teardown.py` in `tests/known-bugs/moves` is expected to fail.
