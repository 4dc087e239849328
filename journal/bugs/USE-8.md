# USE-8: an agent's restart left containers behind

**Found by** a model tester.

**How it showed.** 6 of 60 ended tasks' containers stayed for good, and kept their image from being pruned.

**Cause.** A container is removed in the background after its task's record, and the agent's exit killed podman.

**Fix.** A starting agent removes its host's containers that have no record. It finds them by name, since a half-removed one has lost its label.

**Test.** `container_ends::an_agent_removes_the_containers_that_the_last_one_left_and_no_other`. It fails on the earlier program.

**Cost.** One `podman ps` in the background at each start of an agent that has run an image.
