# VOS-2: calls failed for good after a host's name got a new address

**Found by** a model tester. Release 0.4.0 has it if a call fails before the record changes. The fix of [REV-1](REV-1.md) made it the usual outcome.

**How it showed.** With a name server that took 40 ms, every call got 503, while the replica answered directly.

**Cause.** The first dial used the name's last address, and failed. Before it dials a suspect replica, a router checks the host, and it did so only at the first address that it had ever reached.

**Fix.** That check looks the name up. If the name has lost the address, the router gives up its old connections and dials anew.
`names::reach` also begins a dial or a check anew when a look-up withdraws one of its addresses, so the first call is saved. Dials between nodes use it too.

Looking every known name up on a timer was rejected. A gateway would ask for thousands of names for ever, and could still be late.

**Tests.** `calls_follow_a_hosts_name_to_its_new_address`, and `an_attempt_begins_anew_only_when_one_of_its_addresses_is_withdrawn`.

**Cost.** A check of a suspect host with a name may wait 20 ms for a look-up.

## A dead address beside the new one

A name that kept its dead address was still checked only there. The check now asks the name's other addresses of the same family after 10 ms of silence, and dials begin at the one that answered.
The test is `calls_reach_a_host_whose_name_keeps_a_dead_address`. A suspect host with two live addresses may have its idle connections closed when the second answers first.

**Left.** The attempt that finds an address dead still fails. Warnings between routers go to the name's lowest address.
