# RZ5-3: a tab after `WORKDIR` still started in `/task`

**Found by** a model tester, who tried to break the fix of [RH5-2](RH5-2.md).

**Cause.** The step was matched with a space.

**Fix.** Its first word is compared.

**Test.** `containers::a_container_starts_at_the_root_only_if_its_dockerfile_said_so` has a tab. The tester's script showed the bug; the test was not run without the fix.
