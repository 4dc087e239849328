# One hold after a restore or a recovery

Bugs: K39, DAT-1b, BOP-7, BOP-20, FOP-4.

**Problem.** Only a restore's API tokens waited for the relays' lists of revocations. A recovery's tokens, earlier join tokens and revoked hosts' certificates all worked at once.

**Decision.** The suspension of tokens became the hold for all of them, and a recovery enters it too (`ledger/src/recovery.rs`). It needed no new state, so a restored cluster of version 2 has it as well.
While it lasts the leader publishes no assignments, endpoints or routes, but its lanes run, so the new admin token can revoke and resume.

| Choice | Why |
|---|---|
| `token resume` and `volume resume` both stay | They answer two questions. The lists come in seconds with no operator, but only an operator knows that every host is back. One hold for both would keep every token suspended behind one dead host |
| `volume resume` is refused during the hold, even with `--force` | No host has been able to report yet, so forcing it would choose folders blind |
| A host's join token with no name waits for `volume resume` | The lists would otherwise have to name every host, and be signed and sent whole at each enrolment |
| `volume resume` forgets the hosts that the lists call forgotten | It is the first moment at which all lists are known. Doing it unasked could void a join token that the operator had just made |
| A revocation that no relay stored answers 200, and its command exits with 4 | It is in force, so 5xx would be untrue. If the servers' disks are then lost, no copy of it exists, and no system could bring it back |
| A rehearsal still takes every token | No node can reach it to say what was revoked, and it changes nothing real |

**Left.** A stop-first replica that moved to a host which the backup lacks can run twice until that host has registered. A relay that joined after the backup is not awaited.

**Cost.** After a recovery with a relay down, tokens and hosts wait for that relay or for `token resume`.

**Later.** A host that the backup lacks now has as long to call as any silent host, before a stop-first replica is placed again (BOP-20). Waiting for `volume resume` would have kept the replica down for an operator,
though a lost host's replica is replaced without one. A folder that its host no longer has is listed as missing (RVO-4).
