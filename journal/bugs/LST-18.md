# LST-18: the example service showed failures that its client did not see

**Found by** a model, in one run.

**How it shows.** A few requests counted as failed. No more was recorded.

**State.** Open, and not traced. No fix was tried, and it has no expected failure. It was not run again for this entry.

**A lead.** gunicorn closes a connection after 2 s of idleness. A request that crosses that close counts as failed, and many clients repeat it without a word.
