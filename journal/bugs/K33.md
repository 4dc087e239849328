# K33: after an overload, measurements stayed too old for admission

**Found by** a soak of 4,000 hosts with nine minutes of history. [Its last fix](../counting-once.md#an-overload-that-outlived-its-cause) had not been run with so long a history.

**Run again,** once, at a quarter of that size: `lab scale soak --hosts 1000 --relays 2 --seconds 900 --no-faults`, as a development build on three CPUs of a busy machine.
After ten minutes its servers and relays shared one CPU with 12 busy loops for 80 s.

| | |
|---|---|
| Measurements' age at the end of the overload: median | 79 s |
| In the next 15 s: median; p99 | 1.1; 1.7 s |
| The highest p99 of any later 15 s | 2.7 s |
| Copies of a history, in the whole run | 2 |
| Windows read: exact; short, and marked so | 58,005; 4,693 |

A fault run on the same CPUs had overloaded it before, for three minutes. Hosts were given up, so the soak failed on 12 services with replaced tasks, and on 51 windows that rightly
counted a task beside its replacement. No other window was wrong.

**Left.** It was not run with 4,000 hosts. Nor was K32 traced, the follower that grew by 34 MiB: that takes the hour's soak, and in this one the history was still filling its memory.

**Still open.** The [known issues](../../docs/known-issues.md) list what is left.
