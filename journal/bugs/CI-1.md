# CI-1: a reused client port hid a whole connection

**Found by** a model, which ran the tests again and again. It also failed a run of CI.

**How it showed.** `watching::last_answers_resets_and_refusals_count_through_a_crash_and_its_back_off` counted 38 or 39 of its 40 requests, at full coverage.

**Cause.** A kernel that still has a connection between the same ports, as in TIME_WAIT, answers a SYN with that one's numbers. The client resets it and repeats its SYN.
That reset was taken for the end of the new connection, so all that followed was ignored.

**Fix.** `Connection::is_stale` passes over a packet whose numbers are not the connection's own: during the handshake any but the client's SYNs and data, and after it any reset.
Two more handshakes hid their connections, and are followed too: a SYN that is refused, repeated and accepted, and one that is accepted twice with different numbers.

**Tests.** `records/reuse.rs` in `crates/core/requests`. Five of its six tests failed without the fix, and the sixth checks that true resets still count.
With only 200 client ports, the unchanged `watching` test failed 9 of 10 runs before the fix.
After it, that test passed 30 of 30 runs.

**Cost.** One more branch for each packet, and 16 bytes for each connection.
`cargo bench -p tailbound --bench requests` shows no rise in the agent's CPU at 100,000 requests a second. The two commits ran in turn, in an otherwise idle sandbox with 32 AMD EPYC cores.

| The agent's cores | Warm-up | Run 1 | Run 2 | Run 3 | Median of the three |
|---|--:|--:|--:|--:|--:|
| Before, at c6735949 | 0.244 | 0.230 | 0.239 | 0.234 | 0.234 |
| After, at 20266f3b | 0.224 | 0.236 | 0.214 | 0.209 | 0.214 |

Every run counted all 1,000,192 requests. The ranges overlap, and other fixes lie between these commits, so the lower median is not shown to be this fix's gain.

**A wrong guess.** A new test took a reset two bytes behind a stream's end for a stale one. A true reset can be there too, when it answers an earlier packet.

**A bug that the fix caused.** It took the later of two SYN cookies for the stream's start. A model tester showed a slow client that took the first, and whose good requests then counted as errors.
Where the numbers differ, the service's first bytes now say where its stream starts. The test is `a_client_may_take_the_first_of_several_numbers`.

**Left.** After the handshake, a stale reset is believed if its number falls within the stream or the 16 MiB after it.

**Still open.** The [known issues](../../docs/known-issues.md) list what is left.
