# PUB-49: A bucket's name becomes an address

**Found by** a model tester, at 5d7a47e3.

**Trigger.** `s3://media/nightly`, beside a service named `media`.

**Expected.** The URL stays.

**What happened.** `s3://${ADDRESS_MEDIA}/nightly`.

**Cause,** from reading the code. `addresses.rs:86` takes the name after any `://` for a host.

**Open.** [Its test](../../tests/known-bugs/adopt/pub-49-bucket-becomes-address.py) is expected to fail.
