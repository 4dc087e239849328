# XRE-2: small jobs evicted each other without end

**Found by** a model tester.

**How it showed.** Ten jobs of 800 files each shared 2,000 spare inodes. None finished in 120 s.

**Cause.** The pool of small jobs of [BST-6](BST-6.md) lost its largest task, which was the nearest to its end. That task came back at once, and pushed out the next.

**Fix.** The pool loses its newest tasks first, so the oldest finish. Tasks that hold under 1 MiB or 24 files go last.

**Test.** `small_jobs_lose_their_newest_tasks_but_no_bystander` in the agent's `disk.rs`.

**Cost.** An evicted task still returns at once, and may be evicted many times before its turn. Such jobs take longer than under 0.4.0, which let them eat the reserve.

**Still open.** The [known issues](../../docs/known-issues.md) list what is left.
