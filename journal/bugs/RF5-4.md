# RF5-4: grpcio streams that are cancelled through nginx count as failed

The last section has its present state. The scripts and tests that the others name may be gone.

**Found by** a model tester; c88506b has it too.

**How it showed.** One client in five cancelled after the first message. 80 of 400 calls counted as failed, though no client saw an error.

**Cause,** by reading. nginx cancels by closing its connection, and grpcio answers with status 14. The port does not mark that stream as left.

**Fix.** Not tried.

**Test.** `figures/rf5-4-grpc-cancels-through-nginx.py` in `tests/known-bugs`, expected to fail.

## Since [one source](../one-source-for-requests.md) counts requests

Fixed. A stream is counted as answered when its client closes the connection. Test: `http2::a_reset_after_a_streams_first_message_fails_it_unless_a_status_came_first` in `crates/core/requests/tests/records/`. The script passes.
