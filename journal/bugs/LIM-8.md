# LIM-8: healthy replicas were withdrawn as relays returned or were slow

**Found by** the promise checker, beside [FIN-3](FIN-3.md).

**How it showed.** They left the endpoints for up to a second.

**State: a stated limit,** judged by reading. The return from an outage is fixed: `silence::a_silence_of_all_takes_nothing_as_it_begins_or_ends`. While relays are slow, a replica that the others can do without may still be withdrawn, as [discovery](../../docs/routing.md#silent-hosts-and-slow-ones) says.
