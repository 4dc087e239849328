# FLK-9: the cgroup v2 machine hung before its first line

**Found by** a full run of the tests, in one of about 23 boots.

**How it showed.** One shard printed nothing for 600 s. The same shard had passed in 71 s.

**Cause.** Not traced. No test had begun. [FLK-8](FLK-8.md) was QEMU running half-patched kernel code, and the kernel patches itself most while it boots.

**Fix.** `scripts/test-cgroup-v2` boots again if the machine has not come up in two minutes, and says so. Tests are still never retried.
