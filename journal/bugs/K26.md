# K26: a writer beside a database was named late, and harmless jobs were named

**Found by** runs on virtual machines, at f18a4a8. It was never traced.

**Not fixed.** Those runs were not repeated, so no cause is known for the late naming.

**What changed nearby.** A job that was blamed beside a real culprit is held for less long ([K30](K30.md)). On 392 of the judge's cases that nothing was tuned on,
18 harmless jobs were named, against 23 before. [The curb](K20.md) does not cover a dependency with no promise of its own, and it can hold a job that was wrongly named for up to ten minutes, if windows went on breaking.

**Tried.** Harmless writers keep 0.03 of their work among harmful ones, partly because all share one cap once two have done harm. Without that rule they kept 0.19, far from the 0.7 of 0.1.0,
and the stream broke 0.66% of the windows, against 0.08%. The judge's totals did not change. The rule stays. `controller/tests/host/open.rs` has this and the other checks on harmless work that fail.
