# Tasks that outlive their agent

## The problem

Restarting or upgrading an agent must cost no task. Yet a process's exit code goes only to its parent, its output needs a
reader, and batch work must still be throttled when the agent is dead or paused.

## Options

Only the last was built. The others were ruled out on paper.

| Option | Why not |
|---|---|
| Tasks write straight to files, and the agent is their parent | Exit codes are lost with the agent, secrets cannot be masked, and nobody applies the floor |
| One shim per task, as containerd has | A process of this program holds about 7 MiB of private memory, so 15 tasks would cost more than the agent's whole allowance. The floor would still need an owner |
| One keeper per host | Chosen. It is a single point of failure, so it too had to be safe to kill |

## What makes the keeper safe to kill

- **Output goes through a named FIFO that the task holds open for reading too.** With a pipe, the task would die of
  SIGPIPE at its next line. A test counts a service's lines across the kill and finds no gap.
- **The agent writes a record before each launch, and the keeper a run file after the fork.** A launch that the keeper's
  first message does not list never happened, because a keeper reads its last agent's requests to the end before it lets
  the next one in.
- **The way a task ends is stored before any signal is sent.** Otherwise a batch task that exits with 0 on SIGTERM
  would be a success in the eyes of the next agent.
- **The state is not in the data folder.** Tasks run as other users, who cannot pass through a 0700 home folder, and an
  agent with an emptied data folder must find its tasks again. The task folder's name is derived from the data folder's path.

## The keeper forks by hand

`Command::spawn` waits for the child's `exec`. A child that has joined a frozen best-effort group gets there only at the
thaw, and would hold up a guaranteed start behind it. Spawning from threads does not help: the frozen child holds copies
of the other spawns' status pipes. So the keeper has one thread, calls `fork`, and the child closes everything before it
forks the task [into its group](joining-cgroups.md). The floor's thread is joined before any fork.

## What went wrong

- **A job stayed frozen for good.** The keeper's floor froze and thawed the whole best-effort class, but the guard freezes
  single jobs. An agent killed in mid-freeze left one that never finished, which the adoption test caught on its first run.
  The keeper now thaws each job beneath its own freeze.
- **The keeper could not find `tc`.** Its environment was cleared, `PATH` included.
- **"Only the parent can learn an exit code" is out of date.** Linux 6.15 keeps it on the pidfd. We ran batch jobs of 0.2 s
  tasks, 64 at a time, on one host, while killing the agent, the keeper or both, or pausing the agent, at random:

  | Keeper | Tasks | Keeper kills | Tasks run a second time | Task ids run twice |
  |---|---|---|---|---|
  | Without the pidfd's status | 3,000 | 12 | 212 | 0 |
  | With it | 3,000 | 11 | 0 | 0 |
  | With it, faults twice as frequent | 5,000 | 31 | 91 | 0 |
  | The same again | 5,000 | 28 | 5 | 0 |

  The rest are tasks that ended while no keeper was alive to hold their pidfd, which [the reaper](bugs/K13.md) has since mended. Reading a zombie's code from `/proc`
  would work on older kernels, but that field reads 0 when access is denied, which would turn a failure into a success.
- **One more run failed 6 of 3,000 tasks,** and their reasons were not kept. The script found the keeper by its command
  line, which a child that is frozen before `exec` shares. Once it checked for the keeper's lock instead, it counted 9 such
  near misses in one run, and no task failed in 10,000.

## Known gaps

With the agent and the keeper both dead, [no new breach is throttled](floor-without-an-agent.md). Secrets of running tasks are on disk, readable by the agent's
user, since a new keeper needs them for masking and cannot wait for the servers.
