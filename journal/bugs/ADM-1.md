# ADM-1: a replica started on half a copy of its data

**Found by** a model tester, at c88506b.

**How it showed.** `status` said that the volumes were missing. The operator copied a backup to that path, and the replica started on its first files.
The rest of the copy overwrote a confirmed write.

**Cause.** The agent tried again for ever, and took any entry for the whole folder.

**Fix.** Data that is found missing leaves a file in the task folder, and the replica waits until the operator deletes it. The reason names the file.
The very folder that was last used needs no such word, so a disk that is mounted late is taken up by itself. Telling a finished copy by its files'
times was weighed and not built: a copy that stalls can look finished.

**Tests.** `volume_safety::a_replica_whose_data_was_missing_starts_on_a_copy_only_when_told_that_it_is_whole`, which failed against c88506b. An
existing test that copies a folder late gained the step.

**Cost.** One more step for an operator who puts data in place after its replica has looked for it.
