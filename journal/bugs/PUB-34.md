# PUB-34: an imported public route led to the admin port

**Found by** a model tester.

**How it showed.** An Ingress sent `shop.example` to port 3000, and another host name to port 9901 of the same pod. After `import`, port 9901 answered `shop.example`.

**Cause.** Each rule made its port the job's main port, so the last one won. Callers' addresses and `PORT` could then change it again.

**Fix.** One function chooses the main port. Routes are kept with their ports until then, and one that names another port, or a port that its Service lacks, is left out and marked `to fix`.

**Test.** `kubernetes::a_route_reaches_the_port_that_it_names_or_is_left_out`.
