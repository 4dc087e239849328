# MNT-4: each change of leader started a dead host's 15 s again

**Found by** a model tester.

**How it showed.** While the servers were restarted in turn, a dead host's replica went unreplaced for 38 to 47 s, against 16 s.

**Cause.** A new leader counted from the start of its term, whatever it had heard as a follower.

**Tried, and undone.** A follower noted since when each host had been silent by its own fault, and as leader counted from then. The replica was replaced after 18 s.
But a follower can come to that verdict with no peer's answer, and then gave up a healthy host: [RRE-1](RRE-1.md). That is worse than the delay, so the bug is open.

**What may work.** The same, counting only while a majority keeps answering about that host. A server that has just started would still count from then.
Or the leader logs since when it has missed a host, so that only leaders' hearing counts. That note must be void after an outage, a restore or a time in which no host was heard.
Neither was built: a forgotten case gives up a healthy host.

**Test.** `tests/known-bugs` keeps its script.
