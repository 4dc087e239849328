# OPS-10, OPS-21: a rehearsal or a mistaken restore stopped the running cluster

**Found by** a model tester.

**How it showed.** A rehearsal on a retired server's machine stopped each server that restarted, or took the hosts through a relay (OPS-10). A restore on a
server that had joined after the backup was not refused, and stopped the other two (OPS-21). Each was told to empty its folder.

**Cause.** Any word from a later epoch stopped a server for good. Servers called their first seeds for ever. The refusal applied only at an address that the backup named.

**Fix.**
- Only a request that `--stop-old-servers` sends stops a server for good.
- A restore is refused while any server that it knows of is listening. One that is called by a running server before it has served stands aside.
- `--rehearse` gives the copy an authority of its own, so no node can talk to it. It is refused in a server's folder.
- No seeds are stored.

**Tests.** `a_restore_beside_a_running_cluster_is_a_rehearsal_or_an_order_to_stop_it`, which fails against c88506b; `a_later_epoch_stops_no_server_that_calls_it`;
`a_restore_on_a_server_that_its_backup_does_not_name_gives_way_to_the_running_ones`. The last two fail without their fixes.
The scripts pass by the refusal, and OPS-10's also with `--rehearse`.

**Cost.** A rehearsal needs `--rehearse`. A restored server's first start takes 3 s and not 1 s.

**Guessed wrongly.** At first two epochs ignored each other altogether. A model tester showed that an old majority, cut off during a recovery, then went on
acknowledging writes for good. It now stands aside, reversibly, once a restore has served at the address of one of its voters:
`a_majority_stands_aside_for_a_restore_that_has_served_in_a_voters_place_until_it_is_undone`.
