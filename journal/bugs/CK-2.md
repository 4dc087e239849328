# CK-2: every server refused `/latency` for 25 s

**Found by** the promise checker, once, on a machine at a load of 86. [A late refusal](late-refusal.md) has the first look at it.

**What was tried.** Three servers shared one CPU, and each was asked for the last minute again and again.

| Fault | Answers |
|---|---|
| 60 busy loops on that CPU | 54 of 54 were 200 |
| Each sync of `history.redb` takes 0.1 or 0.4 s | 75 of 75 were 200 |
| Each takes 1.2 s | 9 of 9 were 503, `history_unavailable` |
| From 3 s after that fault | 48 of 48 were 200 |

**Likely cause.** The servers shared a disk that was slow. A server shows only counts that are on its disk, and refuses if a write takes over 2 s, as the manual says. Nothing was found that prolongs the refusal. The disk of the original run was not measured, so this is not proven.

**Not changed.** Answering would let a power cut take back counts that were shown. `provisional=true` gives them. `a_server_whose_disk_is_full_shows_nothing_that_a_power_cut_takes_back` tests the refusal.

**Still open.** The [known issues](../../docs/known-issues.md) list what is left.
