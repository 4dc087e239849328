# XRE-4: an agent that goes back to 0.4.0 strands running callers

**Found by** a model tester.

**How it showed.** Once the called service restarted, one class of caller on that host timed out.

**Cause.** 0.4.0 takes the two classes' addresses of [BST-1](BST-1.md) for one, and updates only one of them.

**Fix.** None in the program. The manual says to drain a host before it goes back. There is no expected failure, since it needs a second build.

**Ruled out.** Marking the best-effort address with a priority of 0, which 0.4.0 would tell apart. By reading, it would then delete that address as unused. For one address, see [XRE-1](XRE-1.md).

**Still open.** The [known issues](../../docs/known-issues.md) list what is left.
