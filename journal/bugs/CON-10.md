# CON-10: requests that a NAT rule redirects to a task were unseen, at a coverage of 1

The last section has its present state. The scripts and tests that the others name may be gone.

**Found by** a model tester.

**How it showed.** Port 80 was redirected to the task. 600 of 660 requests failed, and Tailbound had 0 of 60, `holding` and `kept`.

**Cause.** The tap sees packets before they are translated on the way in, and after that on the way out, so neither has the task's port.

**Fix.** A thread searches the kernel's table of tracked connections for outer ports that lead to watched ones, and those are tapped too. The kernel is asked where each connection
at such a port went, since rules may share it among tasks. Connections that came before the port was found count as one unknown request each.
Comparing the listener's sockets with the tap's connections was weighed, and would miss brief ones.

**Test.** `requests_that_a_rule_redirects_count_for_the_task_that_gets_them`, in `crates/tailbound/tests/peers/tap.rs`. It fails on the program before the fix.

**Cost.** Nothing where no connection is tracked. Elsewhere the table is walked at most once a second, for about 2% of a core, and each connection at an outer port takes two lookups.

**What is left.** Lasting connections may have had more than one request before their port was found. An agent without `CAP_NET_ADMIN` finds nothing, and nor does one where
BPF or IPVS translates, or in a conntrack zone.
The script in `tests/known-bugs` uses a zone: 50 requests failed, and Tailbound had none at a coverage of 1. BPF and IPVS were not tried.

## Since [one source](../one-source-for-requests.md) counts requests

Fixed. The kernel announces each closed socket, and the open ones are listed every 2 s. One that has had data which the tap did not see counts as an unknown request for each packet. Test: `requests_that_reach_a_task_past_the_tap_are_unknown` in `crates/tailbound/tests/peers/tap.rs`. Without `CAP_NET_ADMIN` there are no announcements, so brief connections are found only by their spans.

**The rest** is [a limit, with its proof](../bounds-on-misses.md#what-no-host-can-settle).
