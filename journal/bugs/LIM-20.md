# LIM-20: a host that comes back smaller stays overbooked

**Found by** a model's review of the manual at 273a428.

**State.** A limit that stays, and the remainder of [UPG-6](UPG-6.md). The host takes nothing new, and its replicas move if they can. No system can give hardware that is gone: see [place 5](../limits-of-the-promises.md). This was reasoned, and not run again.

**Still open.** The [known issues](../../docs/known-issues.md) list what is left.
