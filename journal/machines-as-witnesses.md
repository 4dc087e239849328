# A server's machine witnesses its disk

Bug: [UNL-13](bugs/UNL-13.md). This adds to [the witnesses](witnesses.md).

**Problem.** After every server had restarted, the cluster served nothing until it heard its relays, or most of its relays and hosts. Hosts speak only through relays.
So with the only relay dead, three intact servers answered 503 for good, even to a load balancer that asked for endpoints. An old disk must still not serve.

| Option | Why not, by reasoning and not by trial |
|---|---|
| Serve after a time, if every server answers | An old disk with a dead relay would acknowledge writes. Silence proves nothing |
| Serve reads, and refuse writes | A read from an old disk denies an acknowledged write, and honours a revoked token |
| Trust a folder whose inodes and birth times are the ones that it recorded | It tells a copy of files, and not a snapshot of the disk, which is how disks usually go back |
| Have hosts call the servers when they have no relay | It works after a reboot too, but needs a new route, and hosts that can reach the servers. A host also sees only the entries that change its own tasks |
| **Keep the last applied entry in the machine's memory** | Chosen |

**Decision.** A trusted server writes its last entry's mark to a file in `/dev/shm`, and the leader does so before it answers a write. The file's name is a hash of the authority's key and the
server's name, so every copy of one server's folder shares it. A link in the folder, as the agent's stash has, would let a copy without the link run on and leave the original's file behind.
After a start, each server compares that mark with its state, and tells its peers. The inquiry is satisfied if most voters hold their marks and none lacks its own.
A majority is needed because one machine may have been down while the others went on. The veto is there because followers learn of a commit a little late.

The first form only withheld trust where the memory disagreed, so such a server still served once its relays had spoken ([ZA-1](bugs/ZA-1.md)). The memory now refutes a disk as any witness does.
It does so only within an epoch, since a backup that is tried out on the same machine leaves a later one. A server that another witness refutes takes back what it wrote, so that the right disk can be put back.

**What it cannot know.** A machine does not see a copy of its folder that has run elsewhere. So relays get 5 s to speak first, and any that calls later still stops the server. If servers are moved by copying, and
the originals are started again on machines that have not rebooted while no relay reaches them, they now serve where 0.6.0 waited. A server that was only paused has always done the same.
Nor does a machine see what its server wrote while it was taken back to 0.6.0.

**Why the wait stays after a reboot.** Then the memory is gone, and with no relay no host can be heard. An intact disk and a snapshot from before the last writes give the servers the same bytes and the same
messages, so any rule that serves on one serves on the other. The error names the command that ends the wait, and a new relay ends it too.

**Cost.** One write of about 30 bytes to memory for each entry. One page of memory for each server that a machine has run since its boot. Neither was timed.
