# FIG-15: `spans.exclude` missed a request whose first line was over 2 kB

**Found by** a model tester, at c88506b.

**How it showed.** All 80 excluded long polls counted as late.

**Cause.** A cut line gave no path, and the request counted.

**Fix.** As [FIG-1](FIG-1.md): the head is read whole, or the request is unknown.

**Tests.** In the requests crate: `unknown::a_new_tasks_long_pipelines_and_first_lines_are_read_from_the_first`. Seen to fail without the fix. The tester's case now gives: 320 counted of the 320 that should.

**Cost and limits.** Tasks that need whole packets cost more CPU; see [FIG-1](FIG-1.md).
