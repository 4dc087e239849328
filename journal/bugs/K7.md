# K7: another program's connection was timed as a task's requests

## Found by

A model, in a run at scale. A model tester found the trigger.

## How it showed

A worker with no listener had 35 late requests "at the port" after its agent restarted, and was `broken`.

## Cause

An outgoing connection had the worker's `PORT` as its source port. Such a connection was known only by its handshake, which was older than the watch.

## Fix

Until something is known to listen on a port, only its SYNs and resets are followed. The agent asks the kernel when it adopts a task, and otherwise learns it from the first SYN-ACK.

## Test

`another_programs_call_from_a_tasks_unused_port_is_no_request`, in `crates/tailbound/tests/peers/watching.rs`, seen to fail on the program before the fix.

## Cost

A task that is adopted after it has closed its listener is not timed for its last requests.

## State

Fixed. The next agent is told on which ports the task has listened: `watching::requests_to_a_task_that_has_closed_its_listener_count_under_the_next_agent`.
