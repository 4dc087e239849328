# PRO-19: batch work could take every process id

**Found by** a model tester at c88506b.

**How it showed.** Two batch tasks, each within `max_processes`, filled a cgroup that stood for the machine. A promised service then failed every request.

**Cause.** Nothing limited best-effort work as a class.

**Fix.** At each best-effort start, the class gets a `pids.max` of half of what the rest leave free, under the tightest of `pid_max`, `threads-max` and the
cgroups above (`cgroup/pids.rs`). A task whose fork is refused names both limits, since the kernel does not always say which it was.

**Test.** `crowds::together_they_may_have_half_of_the_machines_process_ids_at_most` fails on the earlier program. It reads the limit; the tester's script filled it.

**Cost.** A few more reads and a write at each best-effort start. Where `pid_max` is 32,768, batch work gets about 16,000 threads in all.

**Left.** The limit needs the pids controller, and does not shrink between starts.

**Still open.** The [known issues](../../docs/known-issues.md) list what is left.
