# A purge that started from a dry run's cursor left no audit line

**Found by** an independent, model-run test of the clients and connectors.

**Cause.** Only a step with no cursor was logged, on the guess that every operation begins with one.

**Fix.** A changing step is logged unless it goes on with the one that its connection last logged.

**Cost.** Operations that share a connection at the same time log more lines.

**Test.** `TokensTest.aPurgeThatStartsFromADryRunsCursorIsLoggedToo`.
