# A merge runs ticks twice where only a record shows their completion

**Found by** an independent, model-run test on real processes. **Open**, with no test yet.

**How it shows.** Under `keep_finished_ms`, 30 of 60 ticks that both clusters had made completed twice. Under `remember_ms` none did.

**Cause**, from reading. `KnownEnds.completes` compares times of enqueue, and lacks the rule of `Kin.isSameTick`.
