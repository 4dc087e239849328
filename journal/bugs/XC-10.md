# XC-10: an outage was `kept` if the history could not be written meanwhile

**Found by** a model tester, on real processes of 0.6.0.

**How it showed.** The only replica was unready for 25 s while the server's disk was short. The client lost 500 of 909 requests, and the report had no unreachable second.

**Cause.** The leader marked only the second in which it drafted a seal.

**Fix.** A seal marks every second since the last one, unless the ledger has a replica that has been ready since before that second. The ledger outlasts a leader, so it also covers elections. Requests take a mark back, as before. Beyond an hour, or 200,000 cells, the seconds are left uncovered instead.

**Test.** `an_outage_is_unreachable_though_no_seal_was_made_in_it`, in `crates/core/history/tests/history/lone/late.rs`.

**Cost.** The ledger knows only when each replica last became ready. If all were replaced while the history was held up, the idle seconds before that count as unreachable too.
