# OPS-14. An interrupted backup left every secret in the server's folder

**Found by** a model tester.

**How it showed.** `snapshot save` was interrupted, or the server was killed while it wrote the backup (ADM-8). A secret that was deleted later stayed in
`backup.partial` or `.staging*`.

**Cause.** The backup was written under a name, which only its handler removed.

**Fix.** It is written to a file that has no name. A server removes what earlier versions left when it starts.

**Test.** `a_backup_never_has_a_name_in_the_servers_folder_and_old_ones_are_removed` in `server/secrets.rs`, which fails with the released program.

**Cost.** None.
