# RCT-4: a repeated export is forwarded again after an agent's restart

**Found by** a model tester.

**How it showed.** A task repeated an export that an earlier agent had counted. The collector got it again at each repeat, even once it was safe.

**Cause.** `Task::count` asks `by_earlier_agent` before `history.is_new`.

**Open.** No fix has been tried yet.

**Test.** There is none.
