# A Go handler that stopped by `context.Cause` completed its job

**Found by** a model-run reading of Go's `context` package.

**How it showed.** It was not run, as it needs Go 1.20 and the tests have 1.19. A handler whose only look at its context is `context.Cause`, and which then returns `nil`, would complete a half-done job.

**Cause.** That function finds the cancelled context through `Value`, and the worker noted only `Done` and `Err`.

**Fix.** A `Value` that gives away a context counts as watching too.

**Test.** `TestAContextThatGaveAwayItsCancellerCountsAsWatched`.

**Cost.** None.
