# ZD-6: a follower is skipped for one sick replica of a settled service

**Found by** a model tester, in changes made since release 0.6.0. That release does not have it.

**How it showed.** A service with no `ready` check had rolled out, and one of its three replicas later kept crashing. A job that was then applied with `after` was skipped.

**Cause.** That replicas have lasted is logged only once something waits, so they are judged as if they had just rolled out.

Open.
