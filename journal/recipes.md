# Recipes that the tests run

The manual explained each feature, but a newcomer had to work out an outbox, a fan-out or a Spring application alone. [docs/recipes.md](../docs/using/recipes.md) now has seven such programs.

## Choices

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Where they live | A module of their own, which nothing depends on | `examples`: its programs run from the tarball with the client alone |
| Their libraries' versions | Written out | Spring's BOM: Maven resolves every module's imports before it builds any, so the launcher's first build would fetch it |
| PostgreSQL | Debian's package, told to create no cluster. Each test starts its own server on a Unix socket, as `nobody` if the test is root | A TCP port: another module's test can take it between the probe and the bind |
| Killing the outbox's relay | The test holds a table lock that allows `FOR UPDATE` but not `DELETE`, waits for the jobs to finish, and kills the process | A hook in the relay: users would copy it |
| Counting doubles | By job key | By handler call: a job may run twice, so that would race |
| The end of a fan-out | A row for each member | A counter: a job that runs twice counts twice. Deleting the rows: a repeated split would put them back, while their IDs are still remembered |
| Autoscaling | A KEDA file, whose query promtool evaluates on a real node's metrics | A scaler in Java: few would deploy one. KEDA itself is not run |

Only the chosen ones were built.

## Checks

Twelve faults were put into the recipes, such as no `remember`, no tenant, no sequence check and no parent span. Eleven failed the recipe's test.
The twelfth was a Spring worker that does not stop: the client's bean happened to close before the mailer's. That test now looks at the order in which beans stop, and fails too.

In a new minimal Debian 12 with a JDK, `scripts/set-up --tests` left no PostgreSQL cluster, and the 20 tests passed as a plain user and as root. The module took 47 s in one JVM on a busy machine.
There the launcher's first build fetched none of the recipes' libraries. With PostgreSQL removed, the outbox's tests failed and named it.
Twelve runs, four at a time on six shared cores, all passed.

## Wrong guesses

- That JUnit's timeout ends Awaitility's `forever()`. It ignores the interrupt, so a test hung until it was killed. Each wait now has its own bound.
- That tests of one recipe could share a node. `remember` made the second test's post a duplicate of the first's.
