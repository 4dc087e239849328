# PUB-48: A Service's full name is left, with no note

**Found by** a model tester, at 5d7a47e3.

**Trigger.** Manifests with no `namespace`, and `postgres://db.shop.svc.cluster.local:5432/shop`. Another job uses the short name.

**Expected.** It becomes `${ADDRESS_DB}`, or is marked `to fix`.

**What happened.** The URL stays, and the job gets no `calls`.

**Cause,** from reading the code. `kubernetes/network.rs:82` knows such a Service only as `db` and `db.default`. `addresses.rs:67` passes over any other cluster name.

**Open.** [Its test](../../tests/known-bugs/adopt/pub-48-full-service-name-stays.py) is expected to fail.
