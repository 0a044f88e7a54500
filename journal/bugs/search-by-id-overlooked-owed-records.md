# A search by ID took an owed record for a damaged one, and then for none

**Found by** an independent, model-run test of owed payloads on real nodes.

**How it showed.** A replica that owed payloads took the lead. With IDs of 60 bytes, a redrive ran 15 to 30 of 90 payloads that `run_again` had replaced, final jobs started beside a part that was sent again, and the node called sound jobs damaged.

**Cause.** An ID of over 48 bytes is only in its record, and `IdMatches` read that from the local disk alone. It listed an owed record apart, as damaged. An enqueue heeded that list only if the record held the ID, which a dead letter does not, and four other readers never looked at it.

**Fix.** `IdMatches` fetches the IDs of owed records from a peer (`OwedIds`) and then searches again, so that no reader meets one. What no peer supplies is damaged.
An enqueue now waits for the mend of any such record, and a roll call does. Where none can come, enqueues, schedules, purges, deletions and the aging of letters take the record by its hash and status (`withUnreadable`).

**Test.** `DebtTest.aDebtorThatLeadsKnowsTheLongIdsOfWhatItOwes`.

**Cost.** Such a search takes a round trip and a second read, and the enqueues behind it wait. The repeat of an ID whose letter is damaged is `unknown` until the mend.
