# The outbox

[Receipts](outbox-receipts.md) have since replaced the claim, which remains only for upgrades.

## The problem

The outbox was a Java sample that carried a type and a payload, at 1,400 rows/s and a median of 126 ms. It kept no order. It was exact only under a policy of `remember_ms` for a day, and only if a relay came back within that day.

The hard part is the gap between saving a job and deleting its row. If the relay dies there, the job may finish and free its ID before the row is sent again.

## How a second try is recognised

These were judged from the code. Only the last was built.

| Option | Why not |
|---|---|
| `remember_ms`, as in the sample | It needs `admin`, and changes what a caller's own ID means. It does not cover `run_again`. A day at 20,000 rows/s is 1.7 billion records |
| Save the job as far in the future, delete the row, then make the job due | Two writes a job, and a delayed job holds up its order key |
| A record on disk for each job, as for SQS calls | Five minutes, and longer costs as the first option does |
| A sender whose serials are the rows' places | Places do not commit in order, so a late commit would be below the sender's floor |
| A sender whose serials are stored with the table | After a restore of the database they would be used again. A new row could get an old one's `saved`, and be lost |
| A sender for each relay process, and a committed claim that maps its serials to rows | Chosen. A shard keeps one mark of at most a claim's serials, whatever the rate, and it covers every kind of job |

Marks were forgotten after five minutes. A *lasting* sender's is not: a shard keeps the 256 that it heard from last. That is a count and not a time, so no outage is too long, and no caller can fill the table for long.
The kind is in the top 20 bits of the sender's number, so no stored or sent record changed.

A shard that is short of room for serials halves a lasting mark only after all others. If it did, that claim would stay `unknown` for ever. The relay then stops and says so, and does not guess; the manual has the way out.

## Other choices

| Question | Chosen | Rejected |
|---|---|---|
| Finding rows | Always from the lowest place, deleting what is sent | A cursor skips late commits. Logical decoding needs a slot and a server setting, and a dead relay would fill the database's disk |
| Waking | A poll every 10 ms | `NOTIFY` makes commits take turns at one lock, and cannot be used in a prepared transaction. This was not measured |
| Two relays | An advisory lock, on the connection that makes every change. `idle_session_timeout` frees it from a frozen relay | `SKIP LOCKED` lets one relay pass the other within an order key |
| Order at a quota | One row of a key at a time, in up to 32 waves a claim | Sending all at once: a small job is saved after the large one before it was refused |
| A queue at its quota | Left out of claims for a second | A cursor past its rows would let a key's later row pass one that committed late |

The number of waves is a count and not a time, because a second try must send exactly the rows that the first did.
Waves cost a single key its speed: 270 to 380 rows/s, while the rows behind it wait. A shard that refused the rest of a key's jobs after the first refusal would lift that.

A row that is not valid UTF-8, as a `SQL_ASCII` or `WIN1252` database can hold, failed the query that reads its claim, and so stopped every row for good.
`tidewater_enqueue` now refuses it, as a UTF-8 database does. Setting it aside instead would take a subtransaction for each row that is read.

## Runs

[The figures](../docs/reference/performance.md#the-outbox) met both aims with the first design, so nothing was tuned. The relay used about 18 µs of CPU a row, its start included.
A claim's three statements and its sending do not overlap, which is the next thing to try.

`OutboxFaultsTest` kills each node and then the relay that waits for it, crashes PostgreSQL three times, and freezes a relay. In its first whole run, 76,240 committed rows made one job each.
With each relay sending a claim under a sender of its own, it fails, as does `OutboxTest`'s case of a claim that is sent again.
Its first run found that the relay's notes went to a logger that the command hides, so an operator could not tell which relay was at work.

In one run with TLS and roles that had only the manual's rights, a relay was killed between saving 30 jobs and deleting their rows. The jobs finished, and the next relay started over seven minutes later, past the time for which other marks are kept. It made no job.

Two more runs checked what handlers got against a ledger that was written in the same transactions. They had TLS, tokens, two relays, and three nodes that grew to five, so that 3 shards split into 10.
They took 9 kills of a node, 10 of a relay and 12 of PostgreSQL, and froze a relay and a node twice each. The second had `synchronous_commit = off` and serializable transactions as the database's defaults.
Of 396,622 valid rows none was lost, and no rolled-back one ran. None of the 288,082 for plain handlers ran twice, and none of the 28,532 with order keys out of turn. The rest went to bulk handlers in five languages, which repeated 103 runs.
A relay that was cut off from the cluster, while the other met a quota with its claim, made no second job when it came back. A change of the token's rights [did](bugs/outbox-resend-without-right.md).
