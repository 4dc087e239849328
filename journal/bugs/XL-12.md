# XL-12: a refused POST breaks the client's next request, to any job

**Found by** a model tester, at 5d7a47e3.

**Trigger.** One job is in a surge. A keep-alive client posts 20 kB to it, gets 503, and then posts to a calm job on the same connection.

**Expected.** The gateway reads the rest of the body, or says `Connection: close`.

**What happened.** It closes without saying so. 40 of 134, 108 of 193 and 102 of 183 requests to the calm job failed, and its report said `kept`. 3 of 3 runs, and 3 controls passed.
In single runs with 1,000 requests a second, the calm job lost 9% of its requests with Go's client, 1.6% behind HAProxy (`http-reuse always`) and 0.4% behind nginx. Each report said `kept`, with 0 to 0 misses.
A 404 closes likewise, if the body is over 8 kB or comes in a later packet than the head.

**Cause,** from reading the code. `come_back_later` and `refusal` (`node/router/src/http.rs:144`, `247`) drop the body unread, and add no `Connection: close`. hyper then closes. Routers share that code, but were not tried.

**Open.** [Its test](../../tests/known-bugs/moves/xl-12-refusal-closes-the-connection-unannounced.py) is expected to fail.
