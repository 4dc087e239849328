# XH-7: A committed container cannot restart while a batch job's image is unpacked

**Found by** a model tester, at 5d7a47e3.

**Trigger.** A reserved replica with an `image` dies while a batch image with 150,000 files is unpacked on its host.

**Expected.** It restarts in its usual time.

**What happened.** It was down for 9.2 and 8.8 s, against 0.7 and 0.5 s alone. It came back when the unpacking had ended. 2 of 2 runs showed it. With the same archive by `fetch`, it took 0.9 s (1 control).

**Cause,** from reading the code. Each restart runs `podman create --replace` (`container/mod.rs`, `prepare`). That most likely waits for the store's lock, which a pull holds while it applies a layer. The lock was not traced.

**Open.** [Its test](../../tests/known-bugs/moves/xh-7-restart-waits-for-a-batch-image.py) is expected to fail.
