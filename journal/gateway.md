# The gateway

## The problem

Traffic from outside needed a proxy of the user's own, which polled for endpoints and could not hedge. The gateway puts a front for strangers before the router's forwarding.
The options below were compared by reading the code, not by building each.

## How it gets routes and certificates

| Option | Verdict |
|---|---|
| A host with no room, which gets a sealed assignment | Reuses the most. But every list, count and silence rule over hosts would need an exception, and one missed would call a gateway's death a host's |
| A listing in the directory, through the relays | Listings are signed, not encrypted. It would need a group key, to be replaced at each revocation |
| **A role of its own, and a long poll at any server** | Gateways are few, so the servers can afford it. No relay carries a key, even encrypted |

Endpoints still come through the relays, on an uplink that never introduces itself to the ledger. A gateway and a host on one machine have the same name by default,
and relays route by name, so the gateway's gets an ending that no host may enrol with.

My first plan kept certificates in memory only. A gateway that restarted while the servers were away would then have taken every HTTPS site down. So it stores the server's encrypted
answer, for a key derived from the node's. Whoever has the folder can read it, but could equally have asked a server with that key until it was revoked.

## Who holds a route

If a rollback were checked like a submission, a route that another job had taken meanwhile would block the automatic rollback of a bad version. If earlier versions kept their
claims, a route could never move between jobs. So only a submission is refused, and any other new version keeps the routes that the job has.

For a like reason a certificate is checked only when its route is new or its secret changes. One that has since expired must not block an urgent deploy.

## Ambiguous requests

I expected to refuse `Content-Length` with `Transfer-Encoding` by looking at the parsed head. hyper removes the length first, which RFC 9112 allows. So the gateway keeps a copy of
each head. A pipelined request is not in that copy; it is passed on as chunked alone, and hyper closes the connection.

Servers differ on `%2F`, `//` and `;`. Refusing them all would break programs that put `%2F` in names, and rewriting them would break signed URLs. The gateway matches the path under
the strictest and the loosest reading, and refuses it only if the two give different routes.

## One process

A host's router has a holder for its sockets, since its tasks have no other router. Gateways come in pairs behind a load balancer, and a holder would have to hand each worker the keys.
The cost is that an upgrade of a lone gateway refuses connections until the new one listens.
