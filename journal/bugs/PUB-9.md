# PUB-9: background CPU was scaled with the rate

**Found by** a model tester, at 273a428.

**How it showed.** A service that got 20 of its promised 300 requests a second compacted its data for 30 s. It read `broken` for a minute, with no late request.

**Cause.** All CPU above the idle use was divided by the requests, so 0.8 cores became 12.

**Fix.** Requests that become dearer also take longer. CPU beyond what the profile expects, and beyond three cores for each second that requests have gained, is background work.
It stays out of the profile, and is added to the reservation as it is. A cap of three times a request's duration alone was not enough: it does not bind when requests mostly wait.
That cap now bounds the low end of every estimate, so work that was there from the first request cannot rule a promise out.

**Test.** `capacity::background_work_is_not_scaled_with_the_promised_rate`.

**Cost.** If work that follows the answer gets dearer within one version, the rise is reserved at today's rate and not at the promised one.
