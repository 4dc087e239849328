# FOP-4: a host that was forgotten after the backup holds up `volume resume`

**Found by** a model tester.

**How it showed.** A backup was saved, a host was forgotten, and the backup was restored. The host stayed revoked, but was listed again as `lost`, and `volume resume` was refused until it would report.

**Cause.** The signed list that outlasts a restore holds a host's revocation, but not whether `host forget` was its reason.

**Still open.** No change was tried, since the list lacks the fact that is needed. A host that was only revoked may hold a replica's latest data. If every revoked host counted as forgotten, `volume resume` would start that replica on an older copy. Absence from the list's hosts with volumes proves nothing either, since that leaves out every barred host. A fix needs a new field in the list, and a ledger rule that replays it.

**Meanwhile.** The refusal is on the safe side. Run `host forget` again, and then `volume resume`.

**Later.** [One hold after a restore](../one-hold-after-a-restore.md) replaced what is called open above.
