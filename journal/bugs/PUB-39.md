# PUB-39: An empty word is dropped from `entrypoint`

**Found by** a model tester, at 5d7a47e3.

**Trigger.** `entrypoint: ["app", "--url-prefix", "", "--read-only"]`.

**Expected.** Four words.

**What happened.** Three, so `--read-only` becomes the prefix.

**Cause,** from reading the code. `compose/service.rs:113` drops every empty word, to handle `entrypoint: [""]`.

**Open.** [Its test](../../tests/known-bugs/adopt/pub-39-entrypoint-loses-empty-word.py) is expected to fail.
