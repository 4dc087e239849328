# Where a rollback goes

## The problem

A model tester deployed a good version and a bad one, scaled or restarted, and rolled back. The command succeeded and the bad code ran on. A job kept one good version, and a scale is a version.
A side table already kept the one before for a minute, for automatic rollbacks only.

## Options

| Option | Verdict |
|---|---|
| Make no version for a scale | A restart has the same fault, and `--if-version` and `--wait` rest on versions |
| Keep the side table's version for good | Allows one step back, and gives no history |
| **Keep the last good version of each of ten programs** | Chosen. It replaces the side table and the second copy of the hidden `max_replicas` |

Two versions are one program if their files differ only in the replica counts. Comparing only command, image and environment was rejected: undoing a change of `cpu` would then bring back older code.

An automatic rollback still goes to the last good version, which may be of the same program. A manual one after it goes a step further, where it used to be refused. That is what a user wants whose attempt to mend a bad
version has failed, and a trap for a script that rolls back whenever a deploy fails.

## Scale

`scale 1` compared only the files, and so changed nothing after automatic growth. A first fix set the count. In a test whose single replica was known to be too few, the job had two replicas again within 5 s, with
the command reporting success. Such a scale is now refused, with the measurements.
