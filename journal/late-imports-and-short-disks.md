# Late imports and short disks

The history gave things up for good on weak evidence. It did without an absent server's old history after 20 s, deleted every file that it did not know at a start, and took a short disk for a reason to drop counts.
The bugs are [XO-6](bugs/XO-6.md), [XO-7](bugs/XO-7.md), [XS-4](bugs/XS-4.md), [XV-5](bugs/XV-5.md), [history-trial-2](bugs/history-trial-2.md) and [agreed-history-1](bugs/agreed-history-1.md). The options below were weighed by reading, and only the chosen ones were built.

## One way in for any other history

A `history.redb`, a copied folder and a file that could not be read are all the same thing: cells on one server's disk that the manifest does not name. Each is *owed* while it has a period in which the cluster's history has no cells.

| Option | Outcome |
|---|---|
| Wait longer for absent servers | Stalls a new cluster that has a server down, and helps no file that comes later |
| Log that an import is owed | The log cannot know of a file that is carried in afterwards, and a new cluster would owe one for ever. It would be a second record beside the file |
| Adopt a copied manifest at the first start | Fixes one order of steps only |
| Add the two histories' cells up | Hosts resend what was counted and not confirmed, so some requests would count twice |
| **The holder compares its periods with the manifest, and the leader keeps asking** | Chosen. Nothing is remembered, so any leader goes on where the last stopped |

The first plan was to import "the seconds before the new history began". That was wrong. A new history settles the last 25 hours at its first seal, and charges holes for every task that the ledger lists in them.
So the import must *replace* the holes of the seconds that it fills. Replacing is also what makes a repeated draft harmless.

A late import brings no books. It has the leader refuse the deltas that the other history may have counted, as after a loss of the books. A delta of those seconds that neither history had counted is lost, and its hole stays.
The import before the first seal keeps the books and is exact, so it stays. It now asks each server once, and waits for nothing.

A second in which both histories have cells keeps the cluster's. That is why a file that was imported late is never deleted.

## What a start may delete

A server that was down has many files that the history has since dropped, and must delete them. They are its own if its saved manifest could be an ancestor of the present one, and has nothing that is owed.
An identity in the manifest was the alternative. Manifests of 0.6 have none, and it would not tell a later copy of the same history from an earlier one.

## Short disks

The old limit was the size that the history had when the disk was first seen short. That guarded against another program that fills the disk, and made the limit depend on when the process started.
Now the limit is the room that the history could have, less some slack, and it only ever drops detail. So the other program costs at worst the detail, and nothing at all if dropping would not help.
A leader of 0.6 still drops counts at the limit that its peers give, so until the cluster version rises they give at least three times what the counts take.

`doctor` passes when `--history-size` costs only detail. That is the retention that the operator chose, and the default size does it at 10,000 busy services.

## What remains

- A minute or an hour that the cluster's history has already rolled up takes nothing from another. So an import that is two days late can leave out the hour in which the history began.
- A server that is down when it is removed takes its file along. The file is not erased, and can be carried back.
