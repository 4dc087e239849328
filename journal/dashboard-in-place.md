# A dashboard that cannot look fresh when it is not

**Problem.** Each refresh replaced the whole page. To spare a selection it skipped the redraw, and went on saying "Updated", so it showed "0 broken" through a breach. It also lost the focus and any scroll position inside the page.

| Option | Outcome |
|---|---|
| Go on pausing, and say so | Not built. Whoever copies a name during an incident stops seeing it |
| A framework | Not built. The page has no build step and allows no foreign code |
| **Draw afresh, and change the old page to match** | Chosen: about 60 lines. Rows are matched by key |

A browser test failed the first version: a row that moves loses its selection, and rows move whenever tails change places. Both the selection and the
focus are now put back. A screenshot caught what that test did not: the heat map doubled in size at its first refresh, as the old canvas kept its scale.

**Age has its own clock.** A hung server fails no request for 10 s, and a hidden tab's timers may not run at all. So the banner goes by the time at which the shown
figures were asked for, and not by the outcome of the last request.

**One figure.** `status` used to work out its own line from two latency queries, by the client's clock, and `top` had another from the server. The server now
adds up the last ten seconds in one place and words them once.

## Which port is the address

A job that listened only on a named port was published on `PORT`. Guessing from the job file, by whether it mentions `${PORT}`, would break every program that
reads the variable itself and also has a named port. So the host asks: it connects to `PORT`, then to the named port, until `PORT` answers or ten minutes have passed.
