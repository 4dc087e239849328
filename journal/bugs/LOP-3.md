# LOP-3: in a container, `exec -- pgrep -f WORD` always succeeded

**Found by** a model tester.

**How it showed.** `pgrep` listed `tailbound agent-exec ... -- pgrep -f WORD`.

**Cause.** An earlier fix of this round left a copy of the exec helper in the container's pid namespace. Its command line had all of the command's words.

**Fix.** The helper gets the command's words in its environment, which the job's user cannot read.
