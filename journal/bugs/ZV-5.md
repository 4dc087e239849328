# ZV-5: a copied history that could not be read at first lost its manifest

**Found by** a model tester.

**How it showed.** Root copied the folder with umask 077 to a server that ran as its own user. Nothing was imported, even after `chown`, and `doctor` said that the files could be deleted.

**Cause.** A manifest that cannot be read is not set aside, and the next save replaces it. A lot with no manifest, or with unreadable files, counts as owing nothing.

Open.
