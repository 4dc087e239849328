# LIM-4: an old pipelined connection was timed too short

**Found by** a model that read the manual of 0.3.0.

**How it showed.** A connection had requests in flight when the agent began to watch it, so replies were matched with later requests.

**Fixed** by remembering such connections over a gap: `connections::a_pipeline_that_never_runs_empty_is_not_timed_too_short_after_a_gap`. The rest is [a limit, with its proof](../bounds-on-misses.md#what-no-host-can-settle).
