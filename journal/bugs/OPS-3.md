# OPS-3, ADM-9: the rule for `--recover` could pick the wrong survivor

**Found by** a model tester.

**How it showed.** A deposed leader's log ended in two entries that never committed, and tied on `last_index` with a log that held an acknowledged write.

**Cause.** The manual and the gate's message compared indexes. Logs are ordered by term, then leader, then index; two leaders can share a term here.

**Fix.** `/v1/health` gives `log_end`, a text that sorts in that order. The manual and the message name it.

A model tester then found that a survivor with a full disk said 0 (ADM-9), since its folder was closed. The position is now that of the last entry that
reached the disk, and is kept while the folder is closed.

**Tests.** `positions_sort_as_text_by_term_then_leader_then_index`, and `the_end_of_a_log_sorts_after_that_of_an_earlier_leader`, which fails against c88506b.
`a_server_whose_folder_is_closed_still_says_how_far_its_log_goes` fails without its fix. Both scripts pass when they compare `log_end`; that of OPS-3 got its tie in one run of four.

**Cost.** None.
