# When the servers' clocks step

This covers CK-19, FRE-2 and TCO-5, and says what is left of REC-1 and FLT-5.

**Problem.** Fleet time is the median of the servers' wall clocks. If most of them step back, dates repeat, and one host's second
report of a date made up for another host's hole (CK-19). A server behind slow relays kept its peers' old clocks (FRE-2). A cluster's
only server believed its own (TCO-5).

## Why time may still go back

The plan was to log a high-water mark, and run time slowly until the clocks have caught up. We worked it through, and did not build it.

Take one machine that runs the whole cluster. It boots five hours fast, as it does when its hardware clock holds local time. Nothing can
tell that from a five-hour outage, so the cluster must take the date. NTP corrects it a minute later. From here a clock can do one of two things:
go back, or stay wrong. So no clock both never goes back and soon returns to the true time.

| Option | After that boot | After a step 12 s back |
|---|---|---|
| Never go back, and run 10% slow | Every date is wrong for 50 hours. Tokens expire early and schedules run at the wrong hours | Dates are wrong for 2 minutes. Hosts correct by whole seconds, so each steps 12 times, and each step costs about 5 s of coverage |
| Never go back, and run at half speed | Wrong for 10 hours, with windows of 2 s, so the floor takes twice as long | Wrong for 24 s |
| Go back only into dates that were leapt over, and later leap over those that were lived | Right at once, then a minute ahead | As the first. Every node needs the list of lived dates |
| Ignore a step until it has lasted a minute | Wrong for one more minute | Only helps if the step is undone |
| **Go back, and vouch for no date twice** | Right at once. Five hours later, one minute has a low coverage | 12 s have a low coverage |

These figures are computed. What the history needs is weaker than a steady clock: no date may look covered when it has a hole.

## What was built

- **A host remembers the dates that it has closed** (`feed/src/host/lived.rs`). It closes a repeated one again, with its requests and
  tasks, but as unmeasured. An agent that follows another in the same boot takes the last ten minutes as closed.
- **A server asks its peers for the time** whenever its own beacon takes over a second to come back from a relay. That is not
  enough: the slow relay then delivers an older beacon, which brings back a clock that was fast. So an overtaken beacon is ignored. The first test had only slow clocks, and passed without that rule.
- **An only server checks its clock against the top relays'** (`feed/src/relay_clocks.rs`). Each relay stamps the list of beacons that it
  already sends, and the server's own beacon in that list bounds the delay.

For one server and one relay that disagree, we first took "the earlier clock that is not behind the log", as several servers do. With a relay that
is an hour fast, a correction of the server by 5 s would then hand time to the relay. So the clock nearer to the time so far wins.

An only server whose first relay came after its 4 s of waiting accepted an expired token in 28 runs of 30. That had two causes, and mending the first alone changed nothing.
The wait now begins again with that relay. And decisions read the checked clock, since fleet time follows the relays' verdict only with the server's next beacon.

## Cost

- A repeated second has a low coverage for good, even if nothing is missing.
- An only server that starts more than a minute from its last record waits up to 4 s for a relay.
- After a stop of S seconds, an only server with one relay follows whichever clock is slow by 5 s to 2S, until that clock is corrected.
  Two clocks that disagree cannot say which is right.

## What is left

- An only server that hears no relay, or shares its clock with them, has nothing to check against.
- A host that has rebooted does not know which dates it closed before. A step back over its own reboot can still hide its own hole.
- REC-1's remainder comes from minutes that replace each other. It goes with the [agreed history](agreed-history.md), whose files only add up.
- FLT-5's remainder: a host with a wrong clock whose every beacon is late dates its windows early by the least delay. Only a prompt message could tell it more.
