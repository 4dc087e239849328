# XV-1: `watch --enforce` left resumed work frozen for good

**Found by** a model tester.

**How it showed.** After two or three pauses and resumes by the cgroup's owner during a throttle, the work stayed frozen, also after the watch had exited.

**Cause.** The watch recorded the owner's pause as the value to put back, and wrote it after the owner's resume. It also undid a pause that came during one of its own slices.

**Fix.** The watch leaves alone a cgroup that its owner has frozen. The owner writes the same two values as the watch, so no reading can tell whose they are. The watch learns of the write itself through inotify, and then drops its own record.

**Test.** `watch::limits::a_pause_or_a_resume_by_the_owner_stands_whenever_it_comes`, on cgroup v1 and v2.

**Left.** An owner's pause is still undone if it falls in the microseconds around the watch's own write, or in the slice during which the watch is killed.
