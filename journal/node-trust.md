# Node trust: one authority in the ledger, and tokens that need no lookup

**Problem.** A host must speak only for itself, and a stranger not at all, with nothing for the operator to set up.
Two things make it harder than usual. A server that lost its disk must be able to return while the cluster has no
quorum, perhaps *because* that server is missing. And when a relay dies, thousands of hosts shake hands at once.

## Options

These were weighed on paper; only the last was built.

| Option | Why not |
|---|---|
| One shared key | Any host could speak for any other, or pose as a server |
| The operator's own certificates | Nothing works until they exist, so `dev` would need a mode without TLS, and that mode would be used |
| Random join tokens stored in the ledger | They can be revoked, but a replica that is behind does not know a new one, and the node has no way to check the server |
| **An authority in the ledger, and signed tokens that carry its public key** | Any server checks a token alone, and the node checks the server first. No list of tokens exists, so they expire |

A token for *any* name must not take a name in use, which only a quorum can say. A token for *one* name needs no such
check, and that is what lets an emptied node return. A node stores its key before it asks, so asking again after a lost
answer is recognised as the same node.

Peers are verified by role and name, never by address, so moving a node needs no new certificate. Only servers'
certificates hold addresses, or a relay could enrol with the API's address and collect admin tokens.

In TLS 1.3 a client finishes its handshake before the server has judged its certificate. One greeting after the
handshake settles that, agrees the wire format, and carries the reason for a refusal.

## The handshake was the surprise

We took the libraries' defaults to be P-256 and X25519. The connection benchmark then ran out of time. It opens 9,968
connections, as many as a limit of 20,000 open files allows, with both ends on one thread:

| Keys | Key exchange | For each connection |
|---|---|---|
| P-384, rcgen's default (`56d63e4`) | P-384, rustls's default | unfinished after 45 s, so over 4.5 ms |
| P-256 (`ae05925`) | X25519 listed first, P-384 last | about 3 ms |
| P-256 (`ed7efe6`) | P-384 not listed | 0.74 ms |

The second row was meant to be the fix. A profile showed the server still choosing P-384, which ring does in portable
C. For 4,000 hosts arriving together, the difference is over 18 CPU-seconds against 3, both ends counted, and a
measurement may be only 3 s old.

Idle memory seemed to have a fault too: 55 KiB a connection after one large message, against 21 before. That was the
benchmark's. rustls gives its buffer back on the next read, which a real connection is always waiting in; with that
read the figure does not grow.

## Revocation

At first only `host forget` revoked anything, and only a name. A test that copies a host's key, forgets the host and enrols
the name again found the copy welcome at the relay. Relays and servers could not be revoked at all.

| Option | Why not |
|---|---|
| List the revoked keys | A token for one name is served without a quorum, so the ledger never learns which keys it certified |
| Refuse certificates dated before the revocation | Wall clocks may be minutes apart, and a renewal gives a thief a new date |
| Short certificates | A host that is cut off from the servers for an hour would then lose its relays too |
| **Put the join token's ledger version in the certificate** | Chosen, and the only one built. Renewals keep it, and a revocation voids the name's earlier versions |

Revocations only grow, so nodes can merge them in any order. A relay is sent them ahead of its first pulse, before which it
passes nothing up, so it still keeps no state. The check sits in each read and write of the stream, where it costs one atomic
load: a check at the handshake alone would leave an open connection working for good.

Refusing a forgotten host at the handshake broke the way in which it was told to end its tasks. The refusal now carries the
revocation's version, and the host takes it as an empty assignment.

A removed server still has the authority's key on its disk, so against a thief its revocation is worth little. A rolling
change of authority needs two roots on every node, and a way to tell honest nodes from the thief's when both hold valid
certificates. We built the offline change: one flag on a recovery, after which every node enrols again.

### A relay does not report itself

Hosts learnt of revocations from relays. A stolen relay would keep quiet about its own, make up pulses so that its hosts saw no reason to
move, and go on handing them tasks to run. The manual warned of it.

| Option | Why not |
|---|---|
| Hosts keep revocations on disk | Helps only a host that has heard of it once |
| Hosts poll the servers' API | A host needs no route to a server once it has enrolled, and a failed poll could not be told from a blocked one |
| Servers broadcast a signed, dated list | A host's wall clock may be minutes out, and its only other time comes from the relay |
| Sign every assignment | A diff or an old assignment could still be replayed, and a burst would cost a signature for each host that changes |
| **A host sends a random challenge, and a server signs it with the list** | Chosen, and the only one built. The lease runs on the host's monotonic clock, from the question |

The challenge travels ahead of the Hello on the same connection, so a start takes no extra round trip. An answer that brings a *new*
revocation renews nothing: the relay could have put an assignment in the same packet, which would be read before its connection is cut.
A server signs without a quorum, and so perhaps an old list. Otherwise a lost quorum would also stop receipts and service-wide floors.

## Two servers under one name

A server is known by its name, so that it can return with an empty disk or at a new address. Any caller with the name's certificate moved
the name to its own address, so a copied folder started beside the original gave one seat two disks. With three servers, each could make a
majority with a different peer. The manual said never to do it.

| Option | Why not |
|---|---|
| A random identifier in the folder | A copy has the same, and an emptied server none |
| Tie the folder to its machine's identifier | Cloned machines share that too, and moving a disk is legitimate |
| The newest start wins, by a number in the log | A slip of the operator's would stop a healthy server, and two that are restarted on failure would unseat each other for ever. It also changes the stored format |
| **The address stands for the process. A peer calls the old address before it lets a name move** | Chosen, and the only one built. A restart at the same address costs one call to itself |

That call cannot tell a dead server from a paused one, so it is not what keeps Raft safe. The gate is: a name moves only to a process that
has not passed it yet, and the one left behind is refused until it passes again. Acknowledgements on connections that are already open stop
counting as well. A rejoin commits the new address first, since a follower may hold the rejoin's entry without ever having heard from the newcomer.

A process that stands aside must not count as holding the name, or two could wait for each other. This rule is tested on real sockets,
but is not part of the gate's exhaustive model.

## A rehearsal must be harmless

A restored server used to call the servers in its backup, to stop any that had survived. In a test, a backup restored on
spare ports stopped the live cluster within 2 s. The manual warned of it, which is no fix.

We looked for a sign that tells a rehearsal from a real restore, and each can mislead. Old servers that do not answer may only be
out of reach for now. `--advertise` may be pasted from the real command. A relay that attaches may be part of the rehearsal.
One sign cannot: an old server calling, which shows that the new one really has its peer's address. That already stopped
the caller, and the documented restore keeps an address, so the calls outward became an option. Taking an address while other
members run is now refused.

## Relays carry what they cannot read

Each time that an agent starts, it makes an encryption key and signs it with its certificate's key.
A server checks that certificate's name, role and revocation. It then encrypts the host's assignments for the new key, and signs them.
Each request for a log carries a new key, for which the agent encrypts its answer. HPKE (RFC 9180) with X25519 agrees on a key,
ChaCha20-Poly1305 encrypts each message, and there is no unencrypted fallback.
