# A receipt for each row of the outbox

## The problem

[The first design](outbox.md) proved a save by a sender's mark. Independent, model-run tests broke it in [six ways](bugs/outbox-proof-is-a-mark.md), as a mark is bounded, belongs to a token, and reaches no copy. The rules that replace it are in [docs/internals/receipts.md](../docs/internals/receipts.md).

## Options

Only the last was built. The others were judged from the code.

| Option | Why not |
|---|---|
| Mend the marks: copy them to standbys, store the token's name in the claim, budget them by token | Each bug needs a mechanism of its own, and a shard still cannot know when a lasting sender is done |
| One record for each claim and shard | Far fewer records, but a split must divide it, and a backup restores into other shards |
| A receipt that is removed at its release, with a fence in the leader's memory against late copies | It would spare a minute of records. But the fence is again state that no copy has, and needs an identity for each outbox |
| A receipt that the relay removes a minute later | One status change less. The relay would have to keep the cluster's time in its list, and a relay that is stopped would leave them all open |
| A remembered ID beside the job, with no end until it is released | Chosen. It is no new kind of state, so splits, standbys, backups and salvages needed no change |

## What the first sketch lacked

- **An invalid row needs a receipt too.** An edit that is refused for the type of the job that has its ID becomes valid once that job ends. A late copy would then make a job of a row that was set aside.
- **An open receipt must count against its queue's quota.** Otherwise a producer's duplicates could fill the disk with records that never end.
- **Claims cannot go yet.** A new relay must also work at format 7, and take over from one of 0.5.0 and back. So both ways share the reading, sending and deleting, and the claim's table stays.
- **The change of ways belongs to the relay,** not to `init`, which does not know the cluster's format. A trigger then ends old relays, which would otherwise double the rows in flight.
- **A row must be deleted by its time as well as its place,** or `RESTART IDENTITY` between a send and its deletion still loses rows.

## Wrong guesses

- An open receipt first ended at 2^60. A restore refuses times above 2^48, so one open receipt made a whole backup unusable. `RowReceiptsTest` showed it.
- The deletion first joined the table to the list of rows. Once a vacuum had seen the table empty, as it nearly always is, PostgreSQL put the table on the outside of a nested loop. `OutboxFaultsTest` failed with 9,289 rows left, and `EXPLAIN` showed why. It now finds each row's rank with `width_bucket`.

## The upgrade

One run rolled three nodes from 0.5.0 under a held format, while rows were committed. Relays of both releases took over from each other six times between a save and its deletion, with a role that had only the old tables' rights. `init` was run midway, and the format raised last. All 17,750 rows made one job each, and the old relay exited with the trigger's message.

## Cost

A backlog of 200,000 rows with payloads of 64 B, after one of 100,000 to warm up. The relay, PostgreSQL 15 with `fsync` off and three `dev` nodes shared four cores of a machine with a load of about 50 on 32, so only the ratios mean much. The first two rows were run alternately.

| | Rows/s | Nodes' CPU, µs a row | Relay's | Rows/s of one key |
|---|---|---|---|---|
| Claims, before | 22,200; 25,000; 25,000 | 106; 92; 91 | 14.6; 14.0; 13.9 | 164; 199; 196 |
| Receipts | 15,100; 14,200; 14,200 | 195; 208; 205 | 16.7; 16.5; 17.6 | 207; 208; 178 |
| Claims, after; one run | 23,400 | 98 | 16.4 | 155 |

So the peak falls by about 40%, where a third had been guessed. Nodes handle two records, three look-ups and a change of status for what was one record and one look-up. An earlier run of receipts, on a busier machine, gave 13,100.
These runs ended within a receipt's minute, so they leave out the cost of removing receipts. Other enqueues gain one test for null.

## A key's rows go together

The table is from when receipts kept the claim's waves: one commit for each row of a key. On the busy machine `OutboxFaultsTest` then failed in two of three runs, as its backlog took over 30 s to drain. A trace showed rounds of 1,280 rows, which is 32 waves of its four keys, in 0.7 s each. A backlog of 40,000 such rows took 19 s before receipts, and 23 s with them.

A row now names the row before it, and the shard refuses it unless that has a receipt. That backlog took 6 s, one key went at 9,300 rows/s, and the test passed unchanged. Each is one run. A row that follows another costs one more look-up. After a refusal, the relay ignores the answers to that key's later rows, so that none of them is tried alone.
