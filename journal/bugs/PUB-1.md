# PUB-1: spans were ignored after a reboot

**Found by** two model testers, one from a public report about systemd.

**How it showed.** A rebooted replica failed every request, and read `holding` and `kept`.

**Cause.** The handover file holds times since the boot. The old "counted until" lay in the new boot's future, so every span was taken as
counted.

**Fix.** Times that are still to come are dropped when the file is read. One that has passed is before every span of the new boot.

**Test.** `times_from_before_a_reboot_are_not_taken_for_the_future`.
With the times that are still to come kept, it failed.

**Cost.** None.

**State.** Fixed, judged by reading. Since [one source](../one-source-for-requests.md) counts requests, no time up to which spans were counted is handed over ([K8](K8.md)). The test above went with that time.
