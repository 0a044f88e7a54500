# A far replica on an uneven link gets few pages ahead

**Found by** [a model-run review of changed checks](../outside-check.md).

**How it showed.** `FarCatchUpTest` asks that over half of a catch-up's pages be sent before they are asked for. With random delays of 40 ms on average, it failed on 3 of 8 seeds before [the changes to failover](../calm-failover.md), and on 6 after.
c18249863 gave the test a fixed 40 ms, with which it passes.

**Cause.** By that change's account, the window stays at two pages, so only about half come ahead. Why more seeds fail now is not known, and eight are too few to show that it is more than chance. The cost in time was not measured.

**Test.** `FarCatchUpTest.soIsOneWhoseDelaysAreUneven` keeps the old case, over 16 seeds, and is expected to fail.
