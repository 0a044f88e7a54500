# One cut link left outcomes unanswered

**Found by** an independent, model-run record of clients' requests under faults.

**How it showed.** A worker reported to the first node that was up after a restart. When that node later lost one link, its gateway left 13 to 16 of 40 late completions unanswered.

**Cause.** `Helpers` remembered a node for each of five detours, and replaced one only when it was down. While one node was up all five were bound to it, so every later detour led back there.

**Fix.** It remembers only each shard's present node, and picks afresh at each detour. `CircleProxies` remembers none, and needed no change.

**Test.** `HelpersTest`, in which the outcome went to only one node without the fix.
