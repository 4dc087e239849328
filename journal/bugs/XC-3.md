# XC-3: rolling an unfinished deploy back started the jobs that waited for it

**Found by** a model tester, in 0.6.0.

**How it showed.** After `rollback web`, a cleanup and another service's new version started against the old `web`.

**Cause.** A follower waited for whichever rollout ended next.

**Fix.** It is tied to one version. Only a `scale` or a `restart` goes on with that version's rollout. See [the essay](../versions-and-runs.md).

**Test.** `migrations::what_follows_a_rollout_outlasts_a_scale_and_not_a_rollback`.

**Cost.** Another file in mid-rollout skips the followers too. Applying the folder again resumes them.
