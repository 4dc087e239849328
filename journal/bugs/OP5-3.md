# OP5-3: the changelog was wrong about what an earlier agent does

**Found by** a model tester, who traced why the script for [UPG-5](UPG-5.md) could not judge.

**How it showed.** The changelog said that an earlier agent kills every task as it starts. After a mere swap of the program it exits, and the tasks run on.

**Cause.** The keeper has since come to hold the port for spans, and the earlier agent cannot bind it.

**Fix.** The sentence is corrected. The steps were right: the tester went back to both releases by them. The old script leaves out `agent-teardown`.

**Test.** None, since only text changed.
