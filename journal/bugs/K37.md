# K37: two jobs could share a user

**Found by** a model, reading the journal at c88506b. A script then found two names that collide, in a moment.

**How it showed.** The second job read the first one's secret from `/proc`, and its volume.

**Cause.** A job's user id was a 27-bit hash of its name, and nothing checked for a collision.

**Fix.** The ledger holds each user for one name (`ledger/src/users.rs`), and gives a newcomer whose usual id is taken another. A name that
leaves volumes keeps its user for good. Refusing the second name was simpler, but with a million generated names it would refuse one in 134.

At the upgrade every job keeps its id. Of two that already share one, a job without volumes gets a new id for its next tasks.

**Test.** `separation::two_names_with_the_same_usual_user_get_different_ones_and_keep_them`. It fails on the earlier program.

**Cost.** One entry in the ledger for each job, and a SHA-256 when a job is made and when it expires.

## After a job ends

Its user is free again ten minutes later, so a job with a name chosen to collide owns what it left in `/tmp`. This is not fixed.

Holding the users of the last 100,000 ended names was built (e36e7cc8) and taken out again. It raised what each ended job costs to 663 bytes of memory and 374 of disk,
and `ledger/tests/kept.rs` allows 600 and 335. The records of ended jobs already have the names, so an index by user that is rebuilt on loading, and never stored, should
fit. A new user for every job would need no memory, but a job that runs again could then not open its own files.

**Left.** Two jobs of c88506b that share a user and both have volumes go on sharing it. Changing the owner of a volume's files needs its replica stopped and root walking a
tree that the other job can change meanwhile. That is possible, and was not built.

**Later.** [Release 0.6.0 changed the mechanism](../users-from-a-counter.md).
