# Books in pages

**Problem.** The books of [the agreed history](agreed-history.md) say which deltas are counted and what each host owes. Each seal wrote them whole.
They grow with the backlog, so [lateness fed itself](the-agreed-history-at-scale.md#the-limit), and the limits that kept them small [lost measurements](bugs/XS-2.md).

**Design.** Each seal writes one page, with what has changed and then some hosts whole. Hosts take turns at that, so old pages can be dropped and no seal writes all of the books.
Until the cluster version is 4, each seal writes them whole in the format of 0.6.0.
