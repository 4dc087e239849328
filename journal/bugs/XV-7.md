# XV-7: Any outside client can break a healthy service's promise

**Found by** a model tester, at 5d7a47e3.

**Trigger.** A client sends the gateway two HTTP/2 requests a second with `Content-Type: application/grpc`.

**Expected.** The replica gets them in HTTP/1.1, or they are refused as the client's mistake.

**What happened.** The gateway spoke HTTP/2 to replicas that know only HTTP/1.1, and counted the failures against them. The promise was `broken`, and `report` said `missed`, with its budget spent four times over. None of the 1,679 other requests was late or failed. 2 of 2 runs, and the control passed.

**Cause,** from reading the code. `node/router/src/front/request.rs:88` keeps HTTP/2 by the client's header alone, and `node/router/src/http.rs:173` follows it. A fix must mind jobs that serve gRPC and HTTP at one port.

**Open.** [Its test](../../tests/known-bugs/moves/xv-7-strangers-grpc-call-breaks-a-promise.py) is expected to fail.
