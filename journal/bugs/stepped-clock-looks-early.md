# Jobs started early on a machine whose clock was probably stepped

**Closed** by [steady cluster time](../steady-cluster-time.md), with what this entry leaves open.

**Found by** two runs of `many-types.json` at scale 0.7 (seeds 1138 and 8535, on 5902f0dd0), side by side on a sick virtual machine. Both broke "No job or retry starts early", and the details are lost.
In the run before, the machine froze for about 15 s, and all three nodes logged that their clock was off cluster time.

**Likely cause.** The load tool ties itself to the wall clock once, and then judges by the monotonic clock with no slack. Cluster time follows a step of all wall clocks: at once up to 250 ms, and after a minute beyond that.
Due times shift with it, as [the guarantees](../../docs/reference/guarantees.md) say. That the clock was stepped in those two runs is inferred, and cannot now be proved.

**Reproduction.** Three nodes before the fixes, at 300 jobs/s for 30 s, with 30% of jobs delayed and 30% of attempts failing. Steps came from a preloaded `clock_gettime` in all the run's processes. Each row is one run.

| Fault | Early starts | Early retries | Nodes "off cluster time" |
|---|---|---|---|
| None | 0 | 0 | 0 |
| All nodes stopped for 15 s | 0 | 0 | 0 |
| The same, with the load tool | 0 | 0 | 0 |
| Each node stopped for 8 s, 3 s apart | 0 | 0 | 0 |
| Each node stopped for 20 to 240 ms, over and over | 0 | 0 | 0 |
| The same, all processes together | 0 | 0 | 0 |
| All nodes on one core, with 16 busy loops | 0 | 0 | 0 |
| Wall clock 100 ms forward | 2,618 | 19 | 0 |
| Wall clock 15 s forward, in a run of 80 s | 1,917 | 200 | 3 |

Only the last shows both symptoms. A pause cannot move agreed time ahead: both clocks run through it, and a peer's reading is allowed its round trip as error.

**Fix.** The verdict now says how far the clock was stepped, and the report has `clock_step_ms` (88b04291e). It read steps of 100, -100 and 15,000 ms exactly, and none under pauses. A run with early jobs still fails.

**What stays (K29).** A delay is stored as a due time, and nodes cannot tell a step of all their clocks from a correction. So such a step shortens it, and `ClusterTimeTest.aStepOfEveryClockShortensNoDelay` is expected to fail.
Only a second kind of stored time, which no correction moves, would avoid that. It was not built.

## A stall could set time back

Reading the code showed a separate fault. A node read the wall clock and then the monotonic one, and took a stall between the two for a step back. Its time was then up to 250 ms behind until the next tick.
At a start it was behind by the whole stall, until peers answered. Now it reads again until both fall in one millisecond (96ba5d2e2).

That commit says that retries ran early by this. **That was a guess, and it did not reproduce:** about 600 stalls of 200 ms, planted at that spot in five runs, made nothing early.
Failures are dated in a round's flush, and the overdue tick has put the time right just before.

**Tests.** `ClusterTimeTest.aStallBetweenReadingTheTwoClocksDoesNotSetTimeBack`, `RunClockTest`, and `MetricsTest.aSteppedClockIsReportedAndExcusesNoEarlyStart`.
