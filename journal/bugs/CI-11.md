# CI-11: a command in a container could find its terminal with no size

**Found by** a full CI run, in `containers::a_command_in_a_container_is_confined_as_its_task_is`.

**How it showed.** A command that `tailbound exec` started at a terminal read its size as 0 rows and 0 columns.

**Cause.** `runc exec --tty` makes a new terminal in the container, starts the command, and only then copies the size of its own terminal.

**Fix.** The helper hands runc a process file, whose `consoleSize` runc applies before it starts the command. runc has no flag for that.
The rest of the file is the container's own process, so the command is confined as before.

**Test.** `containers::a_command_in_a_container_has_its_terminals_size_from_the_start`. It runs `stty` with no shell before it, ten times.

**Cost.** One small file in the bundle while a command runs.
