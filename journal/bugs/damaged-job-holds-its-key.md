# A damaged job stopped its order key

**Found by** an independent, model-run test of storage with one copy.

**How it showed.** One bit of a key's second job was flipped. The three jobs behind it stayed `blocked`.

**Cause.** A damaged job is kept from workers, but it kept its turn.

**Fix.** Once no replica can read a job with an order key, the leader makes it a dead letter (`RuinedInLine`). One that is running is left until its lease ends. As it has left its line, it no longer matters that its placeholder in a move has no key.

**Not taken.** Passing over the job in memory. That is forgotten at each restart, and a job that a salvage mended later would run out of order.

**Test.** `DamagedJobTest.soDoesTheRestOfItsOrderKey`.
