# PUB-53: An escaped single quote spoils a value

**Found by** a model tester, at 5d7a47e3.

**Trigger.** `TITLE='Baker\'s corner'` in an env file.

**Expected.** `Baker's corner`.

**What happened.** The value keeps its outer quotes and its backslash.

**Cause,** from reading the code. The pattern at `compose/variables.rs:76` fails on it, and falls back to the bare form. So does an unclosed quote, which Compose refuses.

**Open.** [Its test](../../tests/known-bugs/adopt/pub-53-escaped-quote-keeps-its-quotes.py) is expected to fail.
