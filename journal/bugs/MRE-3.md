# MRE-3: a long path stalled the gateway for all clients

**Found by** a model tester.

**How it showed.** With a pattern such as `/files/{name}.{kind}.gz`, a path of 60,000 dots took 4 s, and delayed other clients by 2 to 3 s.

**Cause.** `fills` tried every end of the first parameter, and for each of them every end of the next.

**Fixed** with [others of its kind](../proxied-and-direct-calls.md). The test is `filter::a_long_path_is_matched_in_one_pass`.
