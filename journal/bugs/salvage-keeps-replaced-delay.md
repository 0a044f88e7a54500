# After a salvage, a replaced payload's delay still held its job

**Found by** the reference model, at seeds 1077, 1089 and 1530 with `--disasters`.

**How it showed.** With one copy, `run_again` gave a job a payload with a delay of a minute, and the node lost its index. A further `run_again` with no delay then waited out that minute.

**Cause.** A salvage sends each payload of a job with the job's status. The first payload was due sooner than the status said, which an import takes for a snooze, as old backups state none.

**Fix.** The salvage states that there is no such hold.

**Test.** `SalvagedStateTest.theDelayOfALaterPayloadEndsWithThatPayload`.
