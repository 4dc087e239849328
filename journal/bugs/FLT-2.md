# FLT-2: an assignment of over 64 MiB never arrived

**Found by** a model tester, at c88506b.

**How it showed.** After its agent's restart, a host with 270 jobs of large secrets stayed stale, and its relay kept losing the leader.

**Cause.** An assignment was one frame, and the error of an oversized one ended the relay's connection.

**Fix.** One of over 32 KiB goes in signed pieces, each once the host has the one before. Changes made meanwhile follow in order, and a lost piece is sent again when the host next asks for its assignment.

**Test.** `an_assignment_larger_than_a_frame_arrives_and_so_do_its_changes`, and the seeded tests in `pieces.rs`. The finder's script shows the bug before, and not after. The first fails without the fix.

**Cost and limits.** A round trip and a signature for each 32 KiB, and three additions to the wire format. The leader holds the encoded assignment until it has arrived.

**Wrong guesses.** Pieces that are all written at once do not help, since the kernel's buffer takes megabytes and the pulses wait behind them.
