# A merge brought back a dead letter whose record showed that it had completed

**Found by** the model with disasters, at seed 88009002126.

**How it showed.** A dead letter was backed up and then completed. A later job with its ID completed too, and both records were kept. A merge of that backup brought the letter back, so a redrive would have run it again.

**Cause.** For a dead letter a merge read only the ID's latest record. b3cb867e had it read further back only for unfinished jobs.

**Fix.** It reads back for dead letters too. An ID may have any number of them, so the jobs of one ID in a request share one walk through its records.

**Cost.** For each request and ID, a merge reads the records since the oldest letter. In one run each on busy cores, 300 letters of an ID with 20,000 records took 13 s, where they had taken 4.

**Test.** `OlderBackupTest.soItDoesForEachDeadLetterThatHasCompletedSince` failed before.
