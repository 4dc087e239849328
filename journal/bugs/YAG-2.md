# YAG-2: a second teardown leaves the volumes of a host whose data folder has moved

**Found by** a model tester.

After a plain `agent-teardown`, one with `--with-volumes` exits with 0 and leaves them. Release 0.4.0 deletes them.

**Cause.** Since the fix of [XMO-3](XMO-3.md), the agent finds its volumes by a note in the task folder or the data folder. The teardown read only the first, which the earlier teardown had deleted.

**Fix.** It reads both. A copy of a data folder has the same note, so that counts only if the volumes' `.tasks` file names this host's task folder. Otherwise `--with-volumes` leaves them, says so and fails.
A task folder keeps its name when its data folder moves, so the teardown that deletes it writes the name that a later one will look for.

**Test.** `volume_safety::a_second_teardown_deletes_the_volumes_of_a_moved_data_folder_but_not_for_its_copy`.

**Cost and limits.** A moved data folder that no agent has used since counts as a copy. The teardown then needs its old path.
