# RFI-4: some of PostgreSQL's own refusals were taken for the caller's errors

**Found by** a model that retested the fix of [CON-5](CON-5.md), which caused it.

**How it showed.** A database took no connections (55000). 200 of 400 requests failed, and Tailbound had 0 of 200, `holding` and `kept`. A database that stops writes to avoid wraparound gives 54000.

**Cause.** All of classes 54 and 55 were listed as the caller's.

**Fix.** Either side can cause those two codes, so they are unknown. The other codes of both classes are listed one by one.

**Test.** `protocols::postgres_errors_are_the_callers_or_the_services_or_unknown`, seen to fail without the fix. It had asserted that 55000 is the caller's, and now asserts that of 55006.

**Cost.** A caller's own 54000 or 55000, such as an index row that is too large, is unknown too.
