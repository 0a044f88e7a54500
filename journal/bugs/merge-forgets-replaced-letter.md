# A merge drops the mark of a replaced dead letter

**Found by** an independent, model-run test on real processes. **Open**, with no test yet.

**How it shows.** A job dies, and a backup goes to a standby. The ID gets a `run_again`, which dies too, and a second backup is merged. A redrive there runs the older payload and skips the newer.

**Cause**, from reading. Neither `Kin.relationOf` nor `Merger` looks at `sequel`, and `Merger.fitIn` never calls `followLetters`.
