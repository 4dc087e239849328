# Signed assignments, fixed labels and stalled readers

A review against specifications and a stress test found three ways in which one party could get more than its share.

## A relay could run anything on its hosts

Only the lease was signed, so a relay could send its hosts any assignment.

| Option | Verdict |
|---|---|
| A MAC under a key for each host, agreed in the lease's challenge | Cheapest for each message. But a new leader would have no key until each host's next challenge, which is up to a minute of no orders |
| Sign the whole assignment, and have a diff carry the signature of its result | The host hashes everything that it holds at each change, and the pure feed would need a key |
| Sign with the authority's key, which hosts already know | Saves the certificate in each message, but uses the most valuable key on every write |
| **Sign each message, whole or diff, with the server's own key** | Chosen. A diff names its predecessor, so the chain is sound. The feed's core and the simulator do not change |

The signature covers the host's name and the start of its agent, so a message cannot be given to another host, and versions only rise, so it cannot
be replayed. Signing happens in each relay connection's writer, where no lock is held. A host checks a server's certificate once and then only
signatures. A relay still sees the secrets that pass through it, which would take encryption for each host.

## Any agent could claim any label

A label draws the jobs that `require` it, and their secrets. The labels could have been kept in the ledger, under the node's name. But a token
for one name works with no quorum, and renewals ask no ledger either. So they go into the token and from there into the certificate, and the
relay puts them in place of whatever the host says. They follow the token's old layout, under its MAC, so tokens of 0.1.0 still work.

A token with no labels leaves the host free to declare its own. Refusing that would have stopped every enrolled host's `--label`.

## Readers that never read

100 clients that asked for `/metrics` of 2,000 services and did not read took a server from 66 to 502 MiB, for good.

A plain write timeout does not bound that: at ten such clients a second, 10 s still holds 440 MiB, and 1 s cuts off an honest client on a slow
link. So unsent answers share 32 MiB. One that fits may take 30 s, and one that does not, 1 s. The time counts from the first write that waits
until the answer is out, so a byte a second buys nothing. With the same 100 clients, a debug build went from 85 MiB to 189, and to 113 once they
had been cut off. That was one run on a shared machine.
