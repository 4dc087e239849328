# history-trial-1 and agreed-history-3: two bugs of a cluster that mixes 0.5 with a later release

**Found by** the model that made [the trial of the history](../history-trial.md), and the one that wrote the history.

**How they showed.** Emptying each server in turn during the upgrade lost the old history. An upgraded leader saw no breach until the last server was upgraded.

**Cause.** A later server speaks none of the protocol by which servers of 0.5 share their history.

**Not fixed in the code.** Clusters mix only neighbouring releases, so this release never runs beside a server of 0.5. It comes after 0.6, or starts once every server has stopped. Then the version rises at once, and neither state lasts.
Both bugs remain in an upgrade from 0.5 to 0.6, which no change here can reach. What has changed is that one kept `history.redb` is now enough: it can be copied to any server at any later time.
