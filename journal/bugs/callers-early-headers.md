# Callers counted a call as good if only its headers came

**Found by** a model tester.

**How it showed.** A gRPC server sent its headers at once, and the caller's deadline then passed. The host counted a failure, and the router a good request.

**Cause.** The router took the head for the answer, and a caller that left after it for one that had had enough.

**Fix.** A gRPC call is timed to its first message, as at its host, and a caller that leaves before that has given up. So has one that leaves after a long pause in a body with a `Content-Length`.

**Test.** `a_grpc_call_is_answered_by_its_first_message_and_not_by_early_headers` and `an_answer_that_stops_short_of_its_length_has_failed_and_a_quiet_stream_has_not`.

**Cost.** A gRPC watch whose first message is slow is late for callers too, unless `spans` excludes it. A gRPC call takes two more readings of the clock.

**Not covered.** A chunked answer that hangs looks like a quiet stream. So does a gRPC call once its first message has begun.

**The opposite mistake,** found by reading beside it: routers lacked the fix of [CLT-3](CLT-3.md). A call had failed if its replica's timer beat its caller's to a deadline within the target. They now share the hosts' rule, which `a_call_that_its_replica_ends_at_a_short_deadline_is_one_that_its_caller_left` tests.

**Still open.** The [known issues](../../docs/known-issues.md) list what is left.
