# FIG-2: an upload's wait for a worker was not counted

**Found by** a model tester, at c88506b.

**How it showed.** With bodies of 1 MB the client had 714 of 800 late and Tailbound none. Uploads to a hung server were not counted at all.

**Cause.** The clock started again at each byte that came in, whoever had held it up.

**Fix.** The tap passes the service's bare acknowledgements. While its window has less room than TCP would send a packet into, the clock runs, and the request can be overdue or fail. HTTP/2's windows are followed in the same way. Passing only windows of zero was considered and dropped: TCP stops sending before the window is empty.

**Tests.** In the requests crate: `clocks::an_upload_counts_the_time_for_which_the_service_left_it_no_room`, `clocks::an_upload_that_the_service_never_takes_fails`, `http2::a_wait_for_room_is_the_time_of_the_side_that_gives_it`. Seen to fail without the fix. The tester's case now gives: 702 late against the client's 718, and all 200 to a hung server.

**Cost and limits.** More packets are copied, mostly for short connections and uploads. A slow upload on a connection that is older than the agent is unknown until a handshake has shown the unit of the service's windows.
