# ZV-4: a gateway that came back unable to reach a relay was never missed

**Found by** a model tester.

**How it showed.** It was drained and restarted, and served its saved endpoints. After a deploy half of all requests failed, and the promise read `holding` and `kept`. Release 0.6.0 read `at_risk`.

**Cause.** A gateway's life begins only with a report through a relay. That it fetches routes from the servers counts for nothing.

Open.
