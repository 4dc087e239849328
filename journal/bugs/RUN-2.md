# RUN-2: `scale` was acknowledged with a placement on a dead host

**Found by** a model tester, at c88506b.

**How it showed.** A replica on a lost host was scaled away, and counted again when the job was scaled up.

**Cause.** A replica on a lost host was never stopped.

**Fix.** It is, once it is scaled away or its successor is proven. So a host that boots again is not told to start it. That alone left the first scripts failing, since they write within a moment of the change. So the next version also stops one that was scaled away, and a larger `cpu` passes over one that has a successor.

**Tests.** `turns::a_replica_on_a_lost_host_is_stopped_once_it_is_replaced_or_scaled_away`, seen to fail without the fix.

**Later.** A lost replica that had no successor yet was still named as a placement. It keeps its place, and answers leave it out: `readiness::a_scale_acknowledges_no_placement_on_a_lost_host`, seen to fail without the fix.
