# YL-8: A waiting version's certificate is not guarded, and a live site loses TLS

**Found by** a model tester, in release 0.6.0.

A version moves a site to a new certificate secret, and waits for its migration. Meanwhile that secret is set again without its key.

The version rolled out, and `wait` exited with 0. The handshake then failed. `status` and `why` showed nothing wrong.

**Cause.** Both checks are in the API's handlers (`node/server/src/routes/gateways.rs:70` and `77`). The second sees only routes in force, and the release (`core/planner/src/deferred.rs:95`) does not repeat the first. This was read from the code.

**Fix.** A version that waits is now a numbered version of its job, with the runs that it awaits. See [the essay](../versions-and-runs.md).
