# RL5-3: a deploy waits for a dead replica whose image is being pulled

**Found by** a model tester. The fix of [REC5-2](REC5-2.md) caused it, and it is open.

**How it showed.** A host came back re-imaged, and its pull hung. A stop-first deploy of another image still waited after 100 s, with no reason given. It goes on when the pull ends, within 15 minutes.

**Cause.** The replica counts as silent, and a silent one gets no turn.

**Fix.** Only weighed. Giving it a turn would also stop a live replica in the moment between its agent's restart and first report. The cure is REC5-2's. That fix stays, since losing a majority is worse than this wait.

**Test.** `moves/rl5-3-deploy-waits-for-a-hung-pull.py` in `tests/known-bugs`, expected to fail.
