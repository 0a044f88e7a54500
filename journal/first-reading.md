# A first reading of the manual

The question was whether someone who has not read the code can use 0.5.0 from its manual. A model followed it at 2f13388d4, on three nodes from the tarball.

## What was run

The tutorial, the first program of all six clients from their packages, a task from each feature's page, the outbox on PostgreSQL 15, the whole disaster drill, and about twenty commands of the runbooks. None failed as printed, and no answer was wrong.
Active Job, the scripts that move jobs from SQS and BullMQ, installs from a git URL, TLS, nginx and Kubernetes were only read.

## What stopped the reader

| Found | Done |
|---|---|
| "Batch" meant both the feature and one request | The pages under `docs/using` say "request" for the second. The HTTP reference still uses both |
| The table of states lacked `awaiting` | Added |
| Pages named `remember_ms`, commands took `--remember`, and nothing joined them | The concepts say so |
| The runbook for failing attempts needed a job's ID, which nobody has then | It uses `job list --failed` |
| A dry run of a restore is refused by the cluster that the backup came from | The page says to add `merge=true` |
| The pages on order and on the Java client ended in mechanisms that no user acts on | Moved to `docs/internals` |
| The changelog had 25 special cases in no order, and gave the reload of the alerts in three places, none a step | Three tables by when they matter, and one step. About 2,800 words became 1,840 |

## Recipes in other languages

Each is a whole program, which `RecipesTest` runs from the built packages, and `ManualTest` holds the page to its source. Giving all three recipes in all five languages would have made the page twice as long, so each has one to three besides Java.
The Python index uses SQLite, so that it needs no driver. These tests take the plain path only. Repeated splits and stale workers are tested on the Java recipes.

## Left as it is

- On a machine with only a loopback interface, every command prints Netty's `MacAddressUtil` warning.
- `batch close --help` describes neither of its arguments.
- `damage.md` and the metrics' table are still hard at a first reading. Nearly every sentence there is a limit that holds.
