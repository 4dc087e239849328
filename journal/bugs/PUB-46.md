# PUB-46: A Go MySQL connection string keeps its password

**Found by** a model tester, at 5d7a47e3.

**Trigger.** `DATA_SOURCE_NAME: stats:PASSWORD@tcp(sql.example:3306)/`.

**Expected.** The password is not in the job file.

**What happened.** It is there in the clear.

**Cause,** from reading the code. `secrets.rs:32` needs `://`.

**Open.** [Its test](../../tests/known-bugs/adopt/pub-46-go-dsn-keeps-its-password.py) is expected to fail.
