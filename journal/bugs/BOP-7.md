# BOP-7: after an upgrade or a restore, a running relay's name could be taken

**Found by** a model tester, at 273a428.

**How it showed.** The relay had enrolled under the second release, or after the backup. A token with no `--name` took its name, and one for that name left the old certificate good.

**Cause.** Only the ledger's `enrolled` table said that a relay's name was in use, and it lacked these relays.

**Fix.** Every relay now signs a summary, so the servers know each relay that runs, at any depth. The [roster](BOP-15.md) names the relays and gateways, so a restored cluster also knows those that are down.
While a restore's tokens are suspended, a relay or gateway needs a token for its name. A cluster that came from format 2 records the relays that it hears, and there a named token always voids the former holder.

**Test.** `a_relay_that_enrolled_after_the_backup_keeps_its_name_even_while_it_is_down` in `server/revoked_before_a_restore.rs`. The two upgrade variants need the second release's program, and only the tester's script shows them.

**Cost.** One more signed message from each relay for each change of the list.

**Left.** A token with no `--name` can take the name of a relay of the second release that has not run since the upgrade, or of a host that joined after the backup and is not back yet.

**Later.** [One hold after a restore](../one-hold-after-a-restore.md) replaced what is called open above.
