# K40: containers had no filter on system calls

**Found by** a model, reading the manual at c88506b. It has two halves, and only the first is fixed.

**How it showed.** In a container, `unshare` of a user namespace and `keyctl` succeeded, and `/proc/keys` was readable.

**Cause.** Tailbound writes the runtime's configuration itself, and had left out the filter and the hidden paths that other runtimes add.

**Fix.** `agent/src/container/confine.rs`. A container has no capability, so the filter lists only calls that any user may make. Reading podman's
profile was the other choice, but its place differs between systems, and it lets a container make a user namespace.

**Test.** `confinement::a_container_is_kept_from_the_kernels_risky_parts_and_can_still_fork`. Without the fix no call was refused by a filter.

**Cost.** A program that needs `io_uring` or a namespace of its own, such as a browser's sandbox, no longer gets one in an image. The filter was not timed.

**Left.**
- The list refuses calls, so one that a later kernel adds is allowed.
- Sockets to a hypervisor (vsock) are allowed, as they are to a bare task. A rule for them passed its test and was taken out: on 32-bit x86 the
  filter cannot see a socket's family, and would probably have refused every socket. That was reasoned, not run.

## Without root

Tasks are then the agent's own user, and can read its keys. This stays, because a process without privileges cannot change user, and nothing short of that keeps a key from its owner:

- **Hiding the folder** in a user and mount namespace was tried by hand. The key could no longer be read. But the task could still edit the script that starts
  the agent, and so have the key at the next start. It also saw root's files as `nobody`'s, which programs that check owners refuse.
- **Landlock** was tried by hand too, with reading allowed everywhere but in the agent's folder. The key could no longer be read, but nor could a file that the task had just
  made in the folder above, and the start script could still be edited. To close that, it would have to name every path that a bare command may write, and leave out the user's start-up
  files, scheduled commands and session bus. That is a container, which already needs root.
- **Subordinate user ids** were not tried. They need a set-user-id helper and a range that root has granted, and tasks would lose the user's own files, which they have today.

So the default is safe instead: a job with secrets is not placed on such a host, unless its join token had the label `secrets=without-root`. A task that had read the key
could introduce the host as one with root, so the ledger holds the key to be exposed until the host enrols with a new one. The test is
`separation::a_host_whose_tasks_could_read_its_key_gets_secrets_only_if_its_join_token_allows`. A relay that forges the host's first introduction can still hide the gap.

An agent without root names the gap in `tailbound hosts`, and the package runs it as root.

## Expected failure

`tests/known-bugs/moves/k40-task-may-read-a-rootless-agents-key.py` shows what is open.
