# Under a shared limit, each limited tenant still takes a type's turn

**Open. Found by** an independent, model-run test of this release's fixes, on real processes.

`index` and `push` share a concurrency of 10. `index` has a backlog of 1 s jobs from 100 tenants, each limited to 500 a second, which none reaches. `push` comes at 2 a second.
Its jobs waited 15.2 s at the median and up to 28.6 s, and 51 of 60 had not started at the end. With no tenant limits they waited 0.36 s and up to 1.0 s.

**Cause,** from reading. e9ca6805d joins a type's records only at the pool's controller. Each record keeps its own `Throttle`, with its own turn in the shared `Gate`'s line, so `push` gets one start in 101.

**0.5.0** has it too: 17.5 s, 31.0 s and 56 of 60. The fix is incomplete.
A second run: 18.0 s, 31.5 s and 57 of 60.

**Test.** None yet, and no fix was tried.
