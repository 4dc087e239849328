# RF5-4: grpcio streams that are cancelled through nginx count as failed

**Found by** a model tester; c88506b has it too. It is open.

**How it showed.** One client in five cancelled after the first message. 80 of 400 calls counted as failed, though no client saw an error.

**Cause,** by reading. nginx cancels by closing its connection, and grpcio answers with status 14. The port does not mark that stream as left.

**Fix.** Not tried.

**Test.** `figures/rf5-4-grpc-cancels-through-nginx.py` in `tests/known-bugs`, expected to fail.
