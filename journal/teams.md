# Keeping teams apart, and their quotas

A model, acting as a platform team, made two deployer tokens. The second used the first's secret, replaced its job by choosing the same name, and deleted the secret.
One token also took two thirds of the memory.

## Isolation

The API has about fifty routes, and more are coming. A check in each handler would be forgotten in one of them.

| Option | Verdict |
|---|---|
| Give handlers a ledger with only the team's jobs | Rejected unbuilt. It costs a copy for each request, and `plan` and `why` need the neighbours to be right |
| A check in each handler | Kept only to make pages full and quick |
| Four checks that no handler can skip | Chosen |

The four: a route is closed to a team's token until its row opens it; a job's or secret's name can be read from a request only through the caller's scope;
a write is checked against the owner of what it changes; and every JSON answer is walked beside its schema, which drops entries that hold another team's key.
Metrics have one writer, which drops a series with an unfamiliar label unless it names the team. The test takes its routes from the OpenAPI document.

Explanations were the hard part, since hosts and the planner write neighbours' names into stored sentences.

- Writing "another team's job" at the source would hide the culprit from operators too.
- Replacing every word that is a job's name garbles the text once someone calls a job `batch`.
- So a neighbour is always written as `TEAM/NAME`, even in `default`, and that pattern is replaced on the way out. A new sentence that prints a key
  directly is safe for every team but `default`, whose bare names would show. So do sentences stored before the second team was made.

A key drops `default/`, which at first made `stop default/web` mean the token's own `web`. Commands and `calls` therefore keep a name as it was written.

Old reader and deployer tokens went to `default`, not to all teams. The other choice would have left every new team open to every old token.
The cost is that Prometheus needs a new token before it sees a new team.

## Quotas

The obvious design sums the tasks' reservations and checks each grant. It then needs a flag on every grant that is a replacement or a rollout's extra, and each new
kind of grant can get that wrong. Instead a job claims replicas times size, plus what single replicas have grown by. No grant changes that, so none is checked.

Two holes showed on paper. A rollout to a tiny version that never starts would free the quota while the large one ran on, so a job claims the larger version until the
rollout ends. And 3 replicas of 2 cores could not become 6 of 1, since the command declares before it shrinks, so a version is checked at the end of its command.
