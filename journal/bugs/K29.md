See [PRO-13](PRO-13.md).

[RTH-1](RTH-1.md) adds a reprieve for locks that the kernel does not list, and says why jobs are still frozen. A waiter on another host is not helped: `a_frozen_job_runs_now_and_then_though_no_service_here_waits` is expected to fail.
