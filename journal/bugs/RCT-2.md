# RCT-2: one client port that calls two of a host's addresses hides a connection

**Found by** a model tester. Release 0.3.0 has it too.

**How it showed.** Half of a service's requests failed, and `status` said `holding`. With ports that the kernel chose, 1,187 of 14,000 requests went uncounted.

**Cause.** A connection is known by the client's address and the service's port, without the service's address.

**Open,** with no fix tried yet. The key should have that address too, and the agent's `learned` file stores such keys.

**Test.** `tests/known-bugs/moves/rct-2-one-port-to-two-addresses.py`, which is expected to fail.
