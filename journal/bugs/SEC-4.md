# SEC-4: replicas stayed crowded after a quick reboot

**Found by** a model tester, in changes made since c88506b. It was never released.

**How it showed.** A host was back 9 s after an orderly shutdown. It stayed empty, and both replicas shared the other host.

**Cause.** Replicas spread only to a host that opened after they were placed, and a host that was never lost did not open again.

**Fix.** A host also opens when its agent starts with no task, or with one that it had declined.

**Tests.** `turns::replicas_spread_again_after_a_reboot_too_short_for_a_host_to_be_lost`, seen to fail without the fix.

**Cost and limits.** The restart of an empty host's agent can draw a crowded replica back to it.
