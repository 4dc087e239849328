# Job users come from a counter

Covers K37 and K37b.

## The problem

A job's user was a 27-bit hash of its name, and was free again ten minutes after the job had ended. A name that was chosen to collide then owned what the first job had left on a host.

No scheme gives every name its own user for ever, the same each time, in bounded memory: there are more names than users. So an ended name must lose its user at some point, and that user must then go to nobody.

## Options

| Option | Judged |
|---|---|
| Remember every ended name | Grows without bound. [An earlier try](bugs/K37.md) broke the limit on bytes for each ended job |
| Hash with a secret of the cluster | Stops chosen names, but a million generated names still collide |
| Count from 0 | A restored cluster gives out again exactly the users that its backup missed, and two clusters on one machine share theirs. After a restore, a job could not open a volume that it made since the backup |
| **Count from an arbitrary start in each epoch, and keep the hash for jobs with volumes** | Chosen |

The ledger keeps one range for each epoch, and never gives out a number from such a range again. A job's record keeps its number, so a name that runs again within a week has its user.
A hashed user is held for good. Jobs from before cluster version 3 keep theirs in that way.

## Cost

- A name without volumes gets a new user if it returns after its record has gone, and so cannot write its old files outside its folders.
- A job that gained its volumes later, and that a restored cluster does not know, waits for the `chown` that `status` gives.
- One lasting entry for each name that has had volumes or was there at the upgrade, and about six bytes in each record.

After 134 million jobs the counter comes round. Users that were freed before the upgrade are unknown, and can be given out.
