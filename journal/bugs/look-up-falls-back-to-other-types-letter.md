# A completed ID can read `dead` again

**Found by** an independent, model-run test on real processes. **Open**, with no test yet.

**How it shows.** An ID dies as one type, and then completes as another that has `keep_finished_ms`. Once that record expires, the look-up gives the old letter.

**Cause**, from reading. `Lookups.showsLetter` hides a followed letter only if its own type keeps records. The model's `LookUps.latest` copies that rule, so it cannot object.
