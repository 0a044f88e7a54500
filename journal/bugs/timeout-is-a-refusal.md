# An enqueue that timed out unsent was a refusal

Found by `chaos`, seed 589698, on starved nodes: a Java enqueue ended as not saved with the code `unavailable`. That was true, but only a quota may refuse a job, and a caller may drop one that is refused.

A timeout is now unknown in all three clients, whether or not the job left. `EnqueuesTest.atTheDeadlineAJobIsUnknownWhetherOrNotItWasSent` shows it, and replaces a test that asked for the opposite.
