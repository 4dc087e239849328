# OPS-10, OPS-21: a rehearsal or a mistaken restore stopped the running cluster

**Found by** a model tester.

**How it showed.** A rehearsal on a retired server's machine stopped each server that restarted, or took the hosts through a relay (OPS-10). A restore on a
server that had joined after the backup was not refused, and stopped the other two (OPS-21). Each was told to empty its folder.

**Cause.** Any word from a later epoch stopped a server for good. Servers called their first seeds for ever. The refusal applied only at an address that the backup named.

**Fix.**
- Only a request that `--stop-old-servers` sends stops a server. Otherwise two epochs ignore each other.
- A restore is refused while any server that it knows of is listening. One that is called by a running server before it has served stands aside.
- `--rehearse` gives the copy an authority of its own, so no node can talk to it. It is refused in a server's folder.
- No seeds are stored.

**Tests.** `a_restore_beside_a_running_cluster_is_a_rehearsal_or_an_order_to_stop_it`, which fails against c88506b; `a_later_epoch_stops_no_server_that_calls_it`;
`a_restore_on_a_server_that_its_backup_does_not_name_gives_way_to_the_running_ones`. The last two fail without their fixes.
The scripts pass by the refusal, and OPS-10's also with `--rehearse`.

**Cost.** A rehearsal needs `--rehearse`. A restored server's first start takes 3 s and not 1 s. Without `--stop-old-servers`, an old majority that was
cut off and kept running goes on acknowledging writes that the hosts ignore; the manual's recovery therefore gives that option.
