# COR-1: a job that ran again long after its end could share another job's user

**Found by** a model tester, on the fix for [K37](K37.md).

**How it showed.** Two names had the same usual user. One ended, and was run again after 10 minutes. It then ran as the other's user, and could read its secrets.

**Cause.** A job gives up its user when only its record is left. It took one again only when it was created, and not when it came back from that record.

**Fix.** It takes one then too.

**Test.** `records::a_job_that_runs_again_from_its_record_shares_no_user`, seen to fail without the fix.

**Cost.** None.
