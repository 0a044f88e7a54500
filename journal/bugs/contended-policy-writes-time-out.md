# Hundreds of different writes of one policy at once timed out

**Found by** an independent, model-run attempt to break [the fence against late edits](late-policy-undoes-newer.md), which caused it. Of 500 at once, 361 and 386 ended as `unknown` after 15 s. None had a wrong answer.

**Cause.** The leader took one edit of a policy for each version of the map, and sent every refusal through its log, 32 to an entry.

**Fix.** A stale edit is refused at once.

| Three bursts of 500, three nodes on four shared cores | Seconds | Failed |
|---|---|---|
| 84eb874e | 16.1, 15.6, 11.7 | 315, 28, 0 |
| Refusing at once | 8.7, 3.7, 3.3 | 0 |
| And no fence within a version, [since undone](late-resume-undoes-pause.md) | 2.7, 1.2, 1.4 | 0 |

**Wrong guesses.** We first held that only a name for each call could help. That would let in the late copy of a call that had ended as unknown, which the fence stops.
The first test wanted an edit to pass whose map was older than a confirmed change. That is just what a late copy looks like, so it was replaced.

**Test.** `LateEditTest.aStaleEditTakesNoTurnInTheLog`.
