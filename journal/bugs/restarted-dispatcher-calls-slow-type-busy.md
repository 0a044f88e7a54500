# Two seconds after a restart, a slow type's cause read `workers_busy`

**Found by** `CauseAfterRestartTest`, once other changes had shifted its timing.

**How it showed.** The cause was wrong for 0.3 s.

**Cause.** The history overrules a new dispatcher until it has been up for two of the type's runs. But earlier jobs hold the slots for one run, and starting takes time too, so its mean was still that of their quick ends.

**Fix.** It overrules it for three runs. A type that was mended during the restart reads as slow for one run longer.

**Test.** `CauseAfterRestartTest.aDispatcherThatKeepsNoHistoryNeverCallsItsSlowTypeBusy`, unchanged.
