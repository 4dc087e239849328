# PUB-54: An override replaces a whole service named `test`

**Found by** a model tester, at 5d7a47e3.

**Trigger.** A service named `test`, whose override gives only another image.

**Expected.** It keeps its command and variables.

**What happened.** They are gone.

**Cause,** from reading the code. `compose/merge.rs:15` applies the fields' rules to keys at every depth.

**Open.** [Its test](../../tests/known-bugs/adopt/pub-54-service-named-test-is-replaced.py) is expected to fail.
