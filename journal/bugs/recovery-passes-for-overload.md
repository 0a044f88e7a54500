# A downstream's recovery passed for overload

**Found by** `IsolationTest`, when a change in the order of pulls moved it onto one of the test's seeds.

**How it showed.** In `large-payloads-tight`, a store that had recovered was used at a quarter to a half of its capacity for several seconds.

**Cause.** The recovery fell within a try of less concurrency, and was split between two rounds. Steps of -0.30 and -0.60 seemed to gain 0.75 and 1.20, as logarithms, each just short of what counted as a recovery. The limit went from 9 to 2.

**Fix.** If a step of a try gains more than its size, the search steps back once before it declares an overload. A recovery is not undone by that.
A gain that no step explains also lifts a limit until its first turn, unless calls were timing out.

| Seeds that pass in the dispatcher's model, of 9701 to 9760 | Before 6910e3352 | After the fix |
|---|---|---|
| `large-payloads-tight` | 55, the worst at 25% use | 60, the worst at 95% |
| `collapse`, `-shared`, `-patient`, `-and-recover` | 60 each | 60 each |
| `collapse-shared-wide` | 59, with a median use of 90.7% | 59, and 89.9% |
| `collapse-and-hiccup` | 60 | 59 |

In that last miss healthy types waited 51 s. On 200 more seeds it happened once before, and twice with a draft of the fix.

**Cost.** A steep collapse with no timeouts gets its earlier load again for one round, of about two seconds.

**Wrong guesses.** Either half of the fix alone left one of the first 20 seeds failing. Doubting only a try's second step missed a gradual recovery.

**Test.** `ConcurrencySearchTest`. Its gradual recovery failed before.
