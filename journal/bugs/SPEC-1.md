# SPEC-1 and SPEC-7: systemd could not start the agent again while tasks ran

**Found by** a model's review of c88506b, by reading.

**How it would show.** Committed tasks ran beneath the agent's unit, whose cgroup therefore passed controllers on and could hold no process. Before 254, systemd has no
`DelegateSubgroup` to start the next agent elsewhere (SPEC-7). Its present `exec_spawn` starts a main process in the unit's own cgroup whatever that says
(SPEC-1; the fix for systemd's issue 41278 helps only a unit with nothing left running). We take that to begin with 258.

**Cause.** The agent and its tasks shared a unit.

**Fix.** A holder unit, `tailbound-committed.service`, which `agent --committed-cgroup` names. The agent's own cgroup gets no children with controllers, so any systemd can start it.
A host moves there at the first start of its agent with no tasks, as after a reboot.

**Test.** `packaging/test-deb` checks that the agent's unit has no controllers enabled, which it had with c88506b. It passes on Debian 13 (systemd 257); a first run there ended in a guest
kernel's panic at an `int3`, which we take for the emulator's fault. On Debian 12 (252), where c88506b's agent did not start again, it passes too. Its check that a
busy unit gets 25 of 30 CPU seconds had failed there twice, with 22 and 18, while the emulator's machine had a load of 100 or more. An upgrade from c88506b with running tasks kept them, on 257.
**No systemd 258 was run:** apt refused the only index that had one as expired.

**Cost.** A limit on tasks' memory or CPU that was set on the agent's unit must move to the new one. On systemd 258, or before 254, a host of an earlier release must be drained and rebooted to be upgraded.

**Still open.** The [known issues](../../docs/known-issues.md) list what is left.
