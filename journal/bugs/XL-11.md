# XL-11: a gRPC stream of small messages ends the connection

**Found by** a model tester, at 5d7a47e3.

**Trigger.** A client streams 20,000 records of 30 bytes in one call through a gateway. It obeys flow control. The service is healthy.

**Expected.** The stream passes, as it does straight to the replica.

**What happened.** GOAWAY `too_many_data_frames`, and `UNAVAILABLE` for every call on the connection. 4 of 4 runs, and 4 controls passed.
With grpc-go at both ends (`--go`), 3,000 records were sometimes enough. grpcio, which sends more slowly, failed when the service stopped reading for 15 s.
A router does the same with many streams (`--router`): 3 of 3 runs with 40, and 2 of 3 with 20. 0.5.0's gateway has the bug too, and its router passed with 20.

**Cause,** from reading the code. `node/router/src/front/mod.rs:61` gives a connection a `data_frame_budget` of 512 KiB, and `http.rs:50` 16 MiB. `h2` charges each waiting frame 256 bytes less its size.
So about 2,300 such messages spend the gateway's budget, while one stream's window invites 7,500.

**Open.** [Its test](../../tests/known-bugs/moves/xl-11-small-messages-end-the-connection.py) is expected to fail.
