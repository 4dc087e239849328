# BRE-3: a job that was catching up was held to a share of that speed

**Found by** a model tester, at 273a428.

**How it showed.** A job that computes at a fixed rate, and catches up at twice that, kept 76 to 78%. [FLR-3](FLR-1.md) had fixed this only for bytes, and only up to 1.8 times the rate.

**Cause.** Every free tick but the first counted towards the job's speed.

**Fix.** `halver/arrears.rs` counts what a job misses while anything holds it back. Its speed cannot rise until it has made up for that.
A job that arrives under the floor has no earlier speed. If it mostly sleeps in its trial, the speed that it shows is halved.

**Tests.** `catching_up_at_any_speed_does_not_raise_its_share_of_the_next_breach` (67% without the fix) and `a_newcomer_that_catches_up_at_twice_its_rate_is_halved` (90%).

**Cost.** A job that really speeds up after a delay gets a share of its old speed for longer. A newcomer that uses under half a core keeps about 20%, also if a busy host is the reason.

**Left.** The newcomer's factor is a margin. One that catches up at three times its rate looks like one that is three times as fast, until it is let run freely.
An adopted job is taken to have missed 60 s, which covers an agent's absence of about two minutes.

**Still open.** The [known issues](../../docs/known-issues.md) list what is left.
