# ZC-4: fault runs failed while other tests took their CPUs

**How it showed.** The third quarter's fault run, at 779bd650 with seed 4, broke two checks.

- **Guaranteed tasks.** 212 of 633,997 requests failed. All fell within 22 s, and each of those seconds had a request that reached the client's limit of 1 s.
- **History.** 36 readings had a coverage just below 1, though the agents ran. The 12 seconds that I looked at, on one host, lay within 17 s and had coverages of 0.971 to 0.996.

**Cause.** Both spells lie within the two minutes in which `.ci/run lint core` ran on the same CPUs, so the failed requests were very likely starved. The short seconds each lack a few requests' outcomes, which errs towards `unknown`. Why those outcomes were unknown is not traced. FIN-3 looks the same.

Two other fault runs, on branches, broke `throttling` at load averages of 100 to 200. They are not traced either.

Open.
