# FLK-8: the machine that tests cgroup v2 could hang

**Found by** a model, in a run of `scripts/test-cgroup-v2`.

**How it showed.** It stood for seven minutes in a test that sets a CPU quota. All four emulated CPUs were busy, and the kernel had logged nothing.

**Cause.** In the emulator. The kernel patches its scheduler when the first quota comes or the last one goes, and QEMU 7.2 can go on running the breakpoint that it puts there meanwhile.
A guest with only busybox hung within 100 such changes, with interrupts off and its CPUs going round one address and the kernel's entry code.

**Fix.** An empty cgroup keeps a quota from the start, so the scheduler is patched once, on an idle machine. The same guest then made 3,000 changes, and 100 in each of 80 boots. No test changed.

Apart from that, the suites have grown to 660 s, so the whole machine is now given 1,500 s, not 900.

**Left.** Other code that the kernel patches, as in its network hooks, could do the same. That was not seen.

**Still open.** The [known issues](../../docs/known-issues.md) list what is left.
