# APP-14: a rollback skipped the version that was serving

**Found by** a model tester.

**How it showed.** A best-effort version had replaced every old replica, and stayed in progress since a host was dead. When its successor failed, the job went back to the version before it.

**Cause.** Only a rollout that had completed could displace the last good version.

**Fix.** So does one whose proven, ready replicas are all that runs on the hosts that are heard. If only a `scale` or `restart` follows it, they must have been ready for a minute, or there would be no way back from a late failure.

**Test.** `bad_versions::a_version_that_has_replaced_every_replica_and_lacks_a_host_is_the_one_to_return_to`, seen to fail without the fix. The tester's script passes.

**The remainder.** A version was still passed over if one replica was down at that moment. From cluster version 2 on, it is enough that each replica which replaced an old one was proven, and that one serves or has had only a blip.

**Test.** `bad_versions::a_blip_of_one_replica_does_not_make_a_rollback_pass_over_the_version_that_serves`.

**The last part.** A version that still shared the job with its predecessor was passed over. It never rolled out, so it is no good version, and nobody can tell whether a client means it. From cluster version 4 on its note says that it served, and a `rollback` that would pass over it is refused and names both ways on.

**Test.** `failed_applies::a_rollback_does_not_pass_over_a_version_that_shared_the_job`.

**Cost.** Such a rollback takes `--to`. An automatic one still returns to the last good version.
