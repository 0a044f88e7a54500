# A type on trial that had to wait held up all those behind it

**Found by** tracing the waits of `many-types-medium` on nine dispatchers, in the dispatcher's model. Real nodes had shown such waits in brownouts, and when a queue widened, and they had never been traced.

**How it showed.** A healthy type with one late job waited up to 2.6 s while half of the pool was free. The scenario passed, as it allowed each type 10 s.

**Cause.** Types on trial wait in one line, but each must leave room according to its own suspicion. Only the first was asked. It was often a slow type whose strikes a peer had sent, which was rightly refused, and then nobody behind it started.

**Fix.** While more than the reserve is free, the others are asked too, each once in 50 ms.

**Wrong guess.** That such a type only stood too far ahead, as it ages from its last start here. Moving it back left 1.3 s.

**Results.** The worst type's wait on seeds 3001 to 3003 fell from 2,562 to 756 ms. `brownout` at 0.02 passed 11 of seeds 101 to 116, against 6. Eight seeds each of `busy-fleet`, `swelling`, `hung-crowd` and `takeover-paused` were unchanged. Real nodes have not been run.

**Test.** `IsolationTest`. `many-types-medium` and `many-types-small` now allow each type one second. The first had 1,091 ms on seeds 1 and 2 without the fix.
