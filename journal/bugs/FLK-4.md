# FLK-4: the benchmark's test failed after a stall, or for a port

**Found by** a model, which ran the tests again and again on busy CPUs.

**How it showed.** `bench::a_run_judges_tailbound_and_a_rival_and_leaves_no_link` failed once with "8.8s behind the timetable", and once with "Address already in use".

**Causes.** The timetable keeps several machines in step, but a lone machine was held to it too, so a stall of a few seconds between segments failed the run. What stalled the machine is not known;
three tests of another program failed in the same 12 s. And the test chose lanes whose ports are among those that local clusters and their tasks pick from.

**Fix.** With one host, a segment that cannot begin on time is put off, and keeps its whole length. The test keeps to lanes with ports below 10,000.

**Test.** `a_second_that_has_passed_is_put_off_to_one_that_is_met`. By hand, a run that was stopped for 9 s failed before the fix and passed after it.
