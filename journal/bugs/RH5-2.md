# RH5-2: `workdir /` in lower case still started in `/task`

**Found by** a model tester, who tried to break the fix of [CLT-1](CLT-1.md).

**Cause.** An instruction may be written in any case, and podman keeps the spelling in the image's history.

**Fix.** The step is matched in any case.

**Test.** `containers::a_container_starts_at_the_root_only_if_its_dockerfile_said_so` has both spellings. The tester's script showed the bug; the test was not run without the fix.
