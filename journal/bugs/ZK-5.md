# ZK-5: `import` sends a URL with no port to another port

**Found by** a model tester.

**How it showed.** With an Ingress for RabbitMQ's port 15672, `amqp://mq/shop` led to that port, with no note. Release 0.6.0 chose 5672. In both, `https://` and `redis://` addresses can go wrong in the same way.

**Cause.** A route outranks the image's usual port, and only `http://` has a default port to compare.

**Fix.** A URL with no port means its scheme's. If the scheme is not known and the job has several ports, the address is marked `to fix`.

**Test.** `kubernetes::a_route_reaches_the_port_that_it_names_or_is_left_out`.

**Left.** A second port variable beside one host variable, and a Service that lists one port number for UDP first.
