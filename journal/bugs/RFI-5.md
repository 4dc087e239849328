# RFI-5: stalled clients that close their side vanished in mixed traffic

**Found by** a model that retested the fix of [CON-6](CON-6.md), which caused it.

**How it showed.** Clients closed their side with the request and waited. Their route stalled while another was served. 600 failed, and Tailbound had 16 late, 16 unknown and then `holding`.

**Cause.** Each late reply that was left lowered the score while any other client was served, until it was forgotten that such clients wait.

**Fix.** Once the score has been sure, late replies lower it only to where they are unknown. It is forgotten only if clients leave timely replies.

**Test.** `clocks::clients_that_are_known_to_wait_are_not_forgotten_when_only_their_route_stalls`, seen to fail without the fix.

**Cost.** Such a stall reads `unmeasured` after its first 16 requests, where before CON-6's fix it was `broken`. The port cannot tell it from probes that wait beside clients that leave at once.

**Still open.** The [known issues](../../docs/known-issues.md) list what is left.
