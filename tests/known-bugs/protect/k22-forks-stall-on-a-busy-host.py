"""Known as K22. On cgroup v1, batch tasks that start on full CPUs stall every fork, and a guaranteed service's requests time out.
It is a race. This is the fault run's `host-busy`, with a seed that has shown it. --control: a relay is killed in its place."""

import os
import subprocess
import sys

fault = "relay-kill" if "--control" in sys.argv else "host-busy"
command = [os.environ["TAILBOUND_BIN"], "lab", "chaos", "--seed", "1013", "--servers", "3", "--faults", fault]
run = subprocess.run(command, capture_output=True, text=True, check=False)
print(run.stdout + run.stderr)
sys.exit(0 if run.returncode == 0 else 1 if "BROKEN" in run.stdout else 2)
