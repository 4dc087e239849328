# UNL-6: a task read another team's secret arguments

**Found by** a model that read the manual, and shown at 5d7a47e3.

**How it showed.** Team a's command had `${secret.PW}` in an argument. Team b's task printed it from `/proc/PID/cmdline`.

**Cause.** Only containers had a `/proc` of their own.

**Fix.** In a bare task's mount namespace, every mount that lists processes is covered by one with `hidepid=invisible`. Mounts that lay on the old one, such as a container manager's masks, are put on the new one.
`exec` enters that namespace. No task of a root agent runs as root or in group 0, which would see through it. The keeper's format rose, so that an upgrade replaces a keeper that would not do this.

A namespace of process ids was rejected, since it needs a process 1 and changes how a task is signalled. The option is given as a word: Linux before 5.8 refuses that, and would apply a number to the host's own mount.

**Test.** `confinement::a_job_and_an_exec_in_it_see_only_that_jobs_arguments`.

**Cost.** One more mount at each start. A job that monitors its host's processes now sees only its own.

**Left.** A task that 0.6.0 started sees all until it restarts. So does any task on Linux before 5.8, or under an agent without `CAP_SYS_ADMIN`, and `tailbound hosts` names that gap. Without root, all tasks are one user (K40).
By its documents, systemd tells any local user the command lines in a unit, over D-Bus. That was not tried.
