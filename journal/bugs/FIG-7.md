# FIG-7: pipelined HTTP requests beyond a packet's first 2 kB were not counted

**Found by** a model tester, at c88506b.

**How it showed.** The client had 2,400 answers and 600 errors. Tailbound had 900 and none.

**Cause.** The rest of a cut packet was taken for one request, and replies that nothing waited for were dropped.

**Fix.** As [FIG-1](FIG-1.md). The number of requests in uncopied bytes is estimated from the size of those before them.

**Tests.** In the requests crate: `unknown::a_new_tasks_long_pipelines_and_first_lines_are_read_from_the_first`. Seen to fail without the fix. The tester's case now gives: 2,400 and 600.

**Cost and limits.** Tasks that need whole packets cost more CPU; see [FIG-1](FIG-1.md).
