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
| **An authority in the ledger, and signed tokens that carry its public key** | Any server checks a token alone, and the node checks the server first. Tokens cannot be revoked, so they expire |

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

## Left open

Nothing revokes a certificate. A list of banned names in the ledger would shut out hosts, but relays keep no state and
would have to be sent it to shut out each other. Changing the key at each renewal was passed over, since a thief with
the old key could renew too.
