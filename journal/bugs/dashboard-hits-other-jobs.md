# The dashboard's actions hit what the page had not shown

**Found by** an independent, model-run test in a browser.

| It showed as | Cause | Fix |
|---|---|---|
| Cancel deleted a newer job with the same ID | It cancelled by ID | It purges by key. `keys` may now come with `queue`, so a queue's own admin can do that, and redrive one letter |
| Resume resumed another type | The rows were sorted anew under the pointer | They keep their places while it is among them, and a click counts only on the row that the pointer last moved to |
| A redrive that counted 28 took 48 | The count and the redrive selected separately | Both select up to the cluster's time when the dialog opened |

Holding the rows was not enough by itself, as what is above the table can grow and push it down.

**Cost.** The redrive dialog takes 0.4 s longer to count.

**Tests.** In `dashboard-truth.test.js`: "Cancel takes only the job that is shown", "rows keep their places under the pointer" and "a bulk redrive takes only what it counted".
