# How long a replica serves after its endpoint is withdrawn

## The problem

No request may fail during a deploy or a drain. The servers withdraw an endpoint as they commit its stop, but routers
poll, and Traefik's HTTP provider does so every 5 s by default.

## Options

| Option | Verdict |
|---|---|
| A second or two | Enough for a router that watches; loses requests behind a default Traefik |
| Wait until no spans have come for a while | A replica with one request a second looks quiet between two of them, and reserved jobs send no spans |
| Wait until its connections close | Routers keep idle connections open for minutes |
| A fixed 6 s, skipped where no router can be sending | Chosen |

The wait is skipped for batch tasks, for replicas that were never ready, and for those whose `PORT` refuses a connection.
So a crash-looping deploy rolls back with no delay. The cost is that stopping a whole service also takes 6 s, since the host
cannot tell that from a deploy.

The deploy tests use a router that polls every 5 s under 200 requests a second, and see no failed request in a rolling
deploy, a rollback or a drain.

## The exception

Best-effort work that is displaced by committed work gets no drain. At first it also got only 1 s after SIGTERM, so that a
batch job with `stop_timeout = "10m"` could not hold up a promise. But a long job that needed 3 s for its checkpoint then
lost all its work. It now has its whole time, and the committed task waits only if the memory limits on the host add up
to more than the host offers; the threshold was three quarters while waiting cost a second. Only a task that is filling the
disk is still cut short.

## A wrong guess

We first had a new agent send SIGTERM at once to a task that its predecessor was stopping. That cut the drain short, so it
now starts the wait again.
