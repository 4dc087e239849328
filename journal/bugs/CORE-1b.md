# CORE-1b: a fork that has often changed its members is not recognised

**Found by** a model's review of the journal at 273a428.

**State.** Open for clusters without a count of servers, and not attempted. Such a fork mixes with nobody, but goes on as a second cluster, and only `doctor` shows it. [CORE-1](CORE-1.md) has the reasoning. It was not reproduced for this entry.

**Later.** [Relays and hosts became witnesses](../witnesses.md). Only a cluster with no witness of the lost writes is still affected.
