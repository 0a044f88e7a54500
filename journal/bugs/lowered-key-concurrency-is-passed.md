# A lowered `key_concurrency` was passed

**Found by** an independent, model-run test of order keys.

**How it showed.** `key_concurrency` went from 2 to 1, and two seconds later the first worker started. Some keys had both jobs leased at once, with no fault.

**Cause.** A line's `Front` remembered that it had seen every job with a turn. When a merged table then reached past what the front had read, `KeyTurns.settle` looked only at the cold jobs, and still trusted that flag. A hot job's turn was neither counted nor taken back. A filter that was not yet loaded, or its false positive, would do the same.

**Fix.** The flag is gone. Each decision goes by the jobs that it looks at: the whole line, or as far as a blocked job that nothing has overtaken.

**Cost.** In a queue that has shared turns, a lease waits for a read of the index if the front has no blocked job left. That was not measured.

**Test.** `LoweredKeyConcurrencyTest.itHoldsForALineThatIsPartlyOnDisk`. Its first two versions passed without the fix: with the tests' usual memory, a spill takes every hot job.
