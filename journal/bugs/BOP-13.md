# BOP-13: a clone of a host ran its replicas a second time

**Found by** a model tester, at 273a428.

**How it showed.** A copy of a host's data folder was started beside the original. The two took the name in turns, and both ran the replica.

**Cause.** The leader took any other start of a name for a restart.

**Fix.** An agent notes the boot and the folder in which it was last accepted. If either differs, or it is asked to introduce itself again, its hello says that it may be a copy.
The leader holds that hello until the registered agent has been silent for 2.2 s. If that agent echoes a beacon from after the hello, the newcomer is told to end its tasks and take no part.

**Test.** `a_copy_of_a_running_host_takes_no_part_but_a_rebooted_host_does` in `server/copied_host.rs`, and the test in the feed's `namesakes.rs`.

**Cost.** A host joins up to about 3 s later if it reboots within 2.2 s, or just as a leader is elected [that did not see the reboot](FRE-5.md). A restarted agent does not wait. A copy's first messages can withdraw the host's endpoints for a moment.

**Left.** A copy of a running machine's memory is not noticed, nor is a copy of a folder that only 0.4.0 has used.

The note was at first readable by tasks, which `a_job_cannot_read_the_agent_or_another_job_unless_the_host_says_so` showed in the full CI. It is now private, like the folder's other files.

## A clone replaced a host that was down

**Cause.** The leader cannot tell such a clone from a reboot, so the clone served its old copy of the volumes.

**Fix.** The agent notes the firmware's id and the inodes of its data folder and volume folder. If the id differs, or both inodes do, an agent with volumes refuses to start (`volumes/origin.rs`).
[Birth times](XOP-2.md) have since taken the place of inodes. One folder is not enough, since the manual lets an operator move either folder. `/etc/machine-id` was rejected: a clone keeps it, and a stateless system changes it at each boot.

**Tests.** `a_clone_of_a_host_that_is_down_serves_its_copy_only_on_an_operators_word` in `hosts/volume_safety.rs`, and the one in `origin.rs`. No real virtual machine was cloned.

**Cost.** An operator who moves a host's disks to another machine, or copies both folders, must delete one file.

**Left.** A copy of the whole disk looks exactly like a reboot if the firmware's id is the same or cannot be read. A clone with no volumes still takes the place of a host that is down.

**Since 0.6.0.** [Seals](../volume-seals.md) replace this mechanism, and close what was left as far as any can.
