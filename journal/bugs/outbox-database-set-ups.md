# The outbox failed in silence in four ordinary set-ups of PostgreSQL

**Fixed.** An independent, model-run check of 0.5.0's assumptions about other software found these. The tests are in `OutboxUpkeepTest`.

| Set-up | What happened, and why | Fix | Test |
|---|---|---|---|
| A dump of the schema | Nothing was relayed, as the claim's one row is data | A relay adds that row | `rowsFlowAfterASchemaDump…` |
| A pooler in transaction mode | Two relays worked, and the application got their settings | Behind any pooler, a relay first sees with a second connection whether its server process is shared, and exits if so | `aPoolerThatShares…` |
| A pooler in session mode | It refused `currentSchema` as a start-up parameter, and a wrong database was tried for ever | The path is set after connecting. PgBouncer's lasting refusals end the relay | Likewise |
| A publication of all tables | Invalid rows could not be changed or deleted, as their table has no key | `init` gives it `REPLICA IDENTITY FULL` | `invalidRowsCanBeMended…` |

**Cost.** Behind a pooler a relay needs a second connection for a moment as it starts.
