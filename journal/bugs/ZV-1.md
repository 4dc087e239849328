# ZV-1: a hung gateway that was stopped was taken to have been drained

**Found by** a model tester.

**How it showed.** One of two busy gateways was paused for 4 s, and then got SIGTERM and SIGCONT. Half of all requests were refused from then on, and the promise read `holding` and `kept`. Release 0.6.0 read `at_risk`.

**Cause.** `Closing::was_left` takes seconds in which no request ended for seconds without clients, even if the process stood still.

**Fix.** A gateway has been left only if it was idle for long enough after its last stall too.

**Test.** `seconds_in_which_a_gateway_stood_still_do_not_show_that_its_clients_left`.
