# K37b: an ended job's user can go to a later job

**Found by** a model that read what the fix of [K37](K37.md) left.

**How it showed.** Ten minutes after a job ends, another can get its user, and so own what it left outside its folders.

**Later.** [Release 0.6.0 changed the mechanism](../users-from-a-counter.md).
