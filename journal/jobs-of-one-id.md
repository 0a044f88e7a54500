# What an ID's earlier jobs leave behind

## The problem

An ID's dead letters and records of finished jobs outlive its later jobs. Once those had gone, an old letter [held the ID again](bugs/cancelled-id-is-held-again.md) or [ran a replaced payload](bugs/redrive-starts-replaced-payload.md), and an old record [passed for the latest](bugs/look-up-gives-older-jobs-end.md). The options below were weighed by reading, and only the chosen ones were built.

## Dead letters

| Option | Why not |
|---|---|
| Keep a cancel's mark for ever | A purge would have to read every job's ID, in case a policy is set later |
| Redrive an ID's newest letter first | The next redrive would run the older payload last |
| Delete replaced letters | Nobody asked for that |
| **Mark the letters when a later job takes the ID** | Chosen. The enqueue has just read them, and the mark commits with it |

The mark is a `Sequel`, and goes into backups. Past its budget, a search by ID gives only the last of an ID's letters. A redrive therefore also leaves a letter if it sees a later one that is replaced. It can still miss that where one ID has thousands of letters from plain enqueues.

## Records

| Option | Why not |
|---|---|
| Delete the older record | It is promised until `kept_until_ms`, by its key |
| Search the records at each enqueue | Every enqueue would wait for that |
| Keep a record of every job | Types that keep none would push out the results of those that do |
| **Log an expired record, and keep it only if it hides one** | Chosen. The search is made in the background, as a table is written |

It needs no new format, since 0.3.0 neither shows nor keeps an expired record. Where a queue has one `keep_finished_ms`, no record outlasts a later one, and nothing is searched.
