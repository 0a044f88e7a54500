# A program that filled the disk once stalled a node a minute later

**Found by** an independent, model-run test on a full ext4, in 3 of 8 runs.

**How it showed.** One node with a quota of 300 MB had 200,000 jobs snoozed again and again. A program took 256 KB every 50 ms, went on for five or six seconds after its first refusal, and exited.
The index then grew from about 30 MB to 46 MB or more, until the ballast was spent. That was so in four runs of four.

**Cause.** Once the program had taken a [loan for shedding](full-index-keeps-old-rows.md), the index got no other until that room was back. It never came back, so old rows were never shed again.

**Fix.** That distrust lapses after two seconds. It lasts four times as long after each further loss, up to ten minutes.
In two such runs the index then stayed near 40 MB, and calls went on.

**Cost.** A program that keeps taking room gets more than one loan. One that went on for twelve seconds took all but 2 MB, and the node stalled. That is [still open](index-room-is-taken.md).

**Test.** `BallastTest.theIndexIsLentRoomAgainOnceThatProgramHasGone`.
