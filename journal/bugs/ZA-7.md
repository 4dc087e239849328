# ZA-7: two more kinds of writer were missed

**Found by** a model tester, at 743731aa.

**How it showed.** A replica restarted beside a writer whose main thread had ended, as in release 0.6.0, and beside one that had mounted a single file under another name.

**Cause.** The check reads only the descriptors of the main thread, and needs the end of the path to match.

Open.
