# PRO-4: an edit stopped the replicas that a promise needed

**Found by** a model tester, at c88506b.

**How it showed.** A service had grown from 1 replica to 4. Raising `max_replicas`, changing `cpu` or lowering the rate by one took it back to 1, and the promise broke.

**Cause.** The grown count was kept only if `cpu`, the shape and the rate were all unchanged. Any other version began at the file's count.

**Fix.** A version keeps the added replicas, within `max_replicas`. With a lower rate it keeps enough that none gets more traffic than before. A changed `replicas`
is followed unless the measurements rule it out, so `scale` can still shrink a job that grew for a passing cause.

**Tests.** `needs::an_edit_keeps_the_replicas_that_were_added`, which failed without the fix.
The tester's case passes.

**Cost.** A version that is faster keeps replicas that it no longer needs, until `replicas` or `max_replicas` is changed.
