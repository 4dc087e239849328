# SPEC-6: the units waited for neither disks nor time

**Found by** a model's review of c88506b, by reading.

**How it showed.** It was not shown on a machine. A disk that is mounted late, or a clock that is set late, would be met at any boot.

**Cause.** The units were ordered only after the network.

**Fix.** The agent's unit requires the mounts of the default task and volume folders, and follows remote file systems. All three follow
`time-sync.target`. The manual gives the line for another volume folder, and the agent [does not use a disk that is away](OPS-12.md).

**Tests.** `systemd-analyze verify` only. No boot was run.

**Cost.** The agent does not start while a disk that `fstab` lists for those folders is missing.
