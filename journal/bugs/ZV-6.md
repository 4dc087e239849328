# ZV-6: a restart during the copy of a history left part of it out

**Found by** a model tester.

**How it showed.** Every file arrived, and a job showed 8 of its 200 requests. `doctor` said that both lots could be deleted.

**Cause.** Each start of the server has its own lot. The first had the manifest and dropped the files that it lacked, and the second had no manifest.

Open.
