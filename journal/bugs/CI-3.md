# CI-3: another container's removal stopped the sweep of strays

**Found by** a model tester, at 273a428. `container_ends::an_agent_removes_the_containers_…` failed in 1 of 31 runs of its suite.

**How it showed.** The containers of ended tasks stayed after an agent's start. `agent-teardown` failed with "container not known".

**Cause.** In podman 4.3.1, `ps --all --external` fails if any container is removed while it runs. Only that list has half-deleted containers.

**Fix.** The agent keeps a note of each container from before its creation until its removal has succeeded, and the sweep removes the noted ones by name.
The sweep still lists containers too, since earlier releases kept no notes. If the full list fails, it takes the plain one.

**Test.** `container_store::strays_are_removed_though_podman_cannot_list_the_half_deleted_ones`, in which a wrapper makes podman fail in that way.

**Cost.** One empty file for each container.
