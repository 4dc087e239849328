# Telling "refused" from "unknown" in the server

## The problem

A write on the minority side of a partition must be refused, and a refused write must never appear later. A time-out proves
neither: an entry that a deposed leader appended can still be committed by its successor.

## The choice

Every request first confirms the quorum on the server that it reached (`http/gate.rs`). If that fails, nothing has been sent
anywhere, and 503 is true. After that point the answer is 503 only with proof: no connection was made to the leader, the leader
said that it proposed nothing, or the write was withdrawn from the queue. Everything else is 504.

- **Withdrawal is a race that one side wins.** The route and the lane both swap one flag. If the route gets it at its deadline,
  the lane skips the write; if the lane does, the route may no longer say 503.
- **A late 503 is sent as 504.** The promise includes "within 5 s", and 504 is always allowed.
- **Refusals go through the log.** That makes them linearizable, repeatable under their key, and visible to `why`. It costs a
  commit for each refusal.
- **The token is checked on the confirmed state,** so a revocation holds everywhere at once. The price: a server with no quorum
  answers a wrong token with 503, since it cannot know that the token is wrong.

We considered having a follower repeat a keyed write across a failover, and did not build it. After one unknown attempt every later
4xx or 503 would have to be turned into 504, and the client already repeats under its key.

## Deadlock at enrolment

After a power cut, servers apply nothing until they have heard from every member. A member that also lost its disk needs a
certificate before it can be heard, and the authority was in the ledger that nobody had applied. We saw this while writing the
start-up code, so each server keeps a copy of the authority in a file. `a_power_cut_that_also_empties_one_disk_loses_nothing` covers it.

## Revoking a forgotten host

At first a forgotten host's certificate could register and renew for ever. Dates cannot order a token against the forget, since
servers' clocks may be minutes apart, so a join token carries the ledger's version. Putting that version in certificates too would
revoke a key and not only a name, but relays would then need the list of revocations. We kept to names, and the security page says so.

## Wrong guesses

- `/metrics` first answered from local state with no quorum, so a cut-off server exported old promise states as current. A review
  caught it. It now exports only the server's own state then.
- Watchers held the ledger that they began with for up to a minute, which keeps alive everything changed since, and could fill
  every request slot.
- Prometheus 2.42 got 401 from discovery while its scrapes worked with the same `authorization` block. Naming `type: Bearer` fixed it.
