# `chaos` expected a long lease to spare a job again and again

**Found by** `ChaosCommandTest` in CI, on 9e8b4cca: "a job was charged for a crash that it shared".

**How it showed.** As the load drained, a job outlived its one-second lease seven times at a Java process that leases by hand. The seventh loss cost an attempt.

**Cause.** The check was wrong. Since 449a9bcc a lease that stays open [spares a job only once](hang-beside-long-lease.md), as the manual says. `Charges` still asked that every loss beside an older lease be free.
The two differ only when the same few long leases span two losses of one job, with no other loss between. Under load some lease always ends first, so it takes a calm drain, and the machines that had run it were too busy to be calm.

On three real nodes, a job that hangs beside 0, 1, 2, 4, 6 and 20 long leases was spared 0, 1, 2, 4, 6 and 8 times.

**Fix.** A loss must be free if more leases have surely been open since some moment than the job has had losses there since then. A fault in that time may hide losses, so it leaves the loss unjudged.

**Test.** Three pairs of histories in `FeatureCases`, from "a long lease at the same address does not spare a job even once" on. The old check refused all three sound ones.
