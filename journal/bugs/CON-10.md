# CON-10: requests that a NAT rule redirects to a task are unseen, at a coverage of 1

**Found by** a model tester. **Not fixed.**

**How it showed.** Port 80 was redirected to the task. 600 of 660 requests failed, and Tailbound had 0 of 60, `holding` and `kept`.

**Cause.** The tap sees packets before they are translated on the way in, and after that on the way out, so neither has the task's port.

**What was considered.** Nothing was built. Comparing the listener's sockets with the connections that the tap knows would miss brief ones, such as the tester's. The kernel's table of tracked connections
keeps them, and names the outer port, which could then be tapped too. That needs a netlink reader, and a way to bound the cost of a large table.

**Test.** A script in `tests/known-bugs`. The manual said that such requests are unknown, which is so only for callers on the same machine.
