# PUB-3: a replica was started on files of its former user

**Found by** a model tester, at c88506b.

**How it showed.** An agent ran without root, and then as root. Redis exited with `Permission denied` again and again, and `status` gave only the exit
code.

**Cause.** The agent gave the volume's top folder to the job's user, whoever had it, and nothing inside.

**Fix.** A volume that holds files and belongs to another user is left alone, and the reason gives the `chown` that hands it over. A volume that is
new to the host is also refused if an entry at its top is closed to the job's user. The agent does not walk the tree itself, which could hold it up
for minutes.

**Tests.** `volume_safety::a_replica_does_not_start_on_files_of_another_user`, which failed against c88506b, and runs the command from the reason.

**Cost.** A volume that root filled for a job must be given to the job's user.
