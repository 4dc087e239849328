# PUB-45: Two secrets become one

**Found by** a model tester, at 5d7a47e3.

**Trigger.** Two namespaces each have a Secret `database`, with a key `password`.

**Expected.** Two secrets, or a note.

**What happened.** Both jobs name `database-password`, and the user is told to set one secret. In one team, both then get one password.

**Cause,** from reading the code. `job.rs:106` to `108` take secrets with no value to be the same if their shortened names are.

**Open.** [Its test](../../tests/known-bugs/adopt/pub-45-two-secrets-become-one.py) is expected to fail.
