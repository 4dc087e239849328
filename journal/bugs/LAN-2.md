# LAN-2: a short pause of a relay stopped running batch tasks

**Found by** a model that read the code, and then tried it on a cluster.

**How it showed.** A job of brief tasks had a few slow ones. Its host's only relay was paused for 2.8 s as those began. They then got SIGTERM, were listed as `stopped` with no reason, and ran a second time.

**Cause.** The leader recalls a standby that seems to have waited too long, and a recall was an order to stop. But the host had started the standby meanwhile, and could not say so.

**Fix.** Only the host knows whether a standby has started, so it decides: it gives back a recalled standby only if that has no room yet. An eviction or a drain still stops standbys that have started.
Recalling only from hosts that are heard would have left the same race for the length of a report's journey.

**Tests.** `a_recall_spares_the_standby_that_has_started` in `crates/core/lifecycle`, and `a_host_that_is_briefly_unheard_is_not_told_to_stop_the_standbys_that_it_may_have_started` in `crates/core/planner`.
