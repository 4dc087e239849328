# LST-4: an unready replica is listed again when its agent returns

**Found by** a model. The record does not say how.

**How it shows.** It turned unready while the agent was down, and stays listed until its check has failed `failures` times.

**Cause.** A new agent's hello carries the last readiness over, so that a restart withdraws nothing.

**State.** Open. No fix was tried. Believing the first failed probe would shorten the listing and not end it, and would withdraw a healthy replica for one blip.
A fix needs the agent to probe before its hello, or to learn that its replicas were withdrawn.

**Expected failure.** `tests/known-bugs/moves/lst-4-unready-replica-is-listed-again.py` shows what is open.
