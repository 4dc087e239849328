# PUB-35: two ports of one service became one

**Found by** a model tester.

**How it showed.** `AMQP_PORT=5672` and `STATS_PORT=15672` both became `${ADDRESS_QUEUE.port}`.

**Cause.** Only a port inside an address was compared with the main port.

**Fix.** Addresses and pairs of variables share that check.

**Test.** The same as for [PUB-34](PUB-34.md).
