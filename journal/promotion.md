# A promotion that never chooses loss

## The problem

Independent, model-run tests on real nodes found five ways in which a planned promotion [lost jobs](bugs/promotion-chooses-loss.md), [hung with both clusters closed](bugs/promotion-hangs-with-both-closed.md) or [claimed no loss falsely](bugs/second-standby-claims-no-loss.md).
All had one shape. Control closed the primary and wrote `PROMOTED` without hearing from its shards, and three timers then chose between waiting and losing.

## The design

Control owns the decision. Shards' leaders say in their heartbeats whether they keep up, and in which version of the primary's map they last saw it closed. Control closes the primary when all keep up, and writes `PROMOTED` when all have a snapshot of this closing. Until then the stage can go back to `FOLLOWING`.

Only the chosen option of each row was built. The others were turned down by reading.

| Question | Chosen | Turned down |
|---|---|---|
| Who checks the shards | Control, by an advisory extension of the heartbeat | The command, by the statistics. A command that is cut short would leave both clusters closed |
| A standby that is only behind | Wait, with the primary open, until `--timeout` | Refuse at once. A catch-up of seconds would need a second command |
| The command's patience ends | Give the promotion up | Leave it. It would close the primary hours later, with nobody there. `--no-force` asks for that |
| How to give up | Go back to `FOLLOWING`, where control opens a primary that this standby has closed | A stage `ABANDONING`. A late close could still land after it, and 0.5.0 could not read it |
| Snapshots of an attempt that was given up | Control compares versions of the primary's map, and trusts the stored `isLast` only after it has | Storing the attempt in each snapshot, which needs format 8. Clearing them, which a shard that is down would miss |
| A second standby | The standby compares the successor with itself | The primary marks last snapshots only for its successor. A primary on 0.5.0 would not |
| `--force` with a live primary | Try for 5 s to lose nothing | Open at once. That leaves two open clusters where one could have been closed |
| A split with a node down | The child lists its parent's nodes, and begins with a majority | A child of two nodes. The planner moves copies, and has no way to add one |
| A standby of an older format | Wait for it as long as the primary remembers it | Raise after a timeout. An outage would then stop the standby for good |

## Beside 0.5.0

Nothing new is stored but two labels of `Mirroring` and one of `Replaced`, which 0.5.0 ignores. The extensions of heartbeats, pulls and pages are advisory. So all of it works at format 7, and with a primary on 0.5.0.

- The command of 0.5.0 forces by default. Its edit lacks the attempt's number, so an upgraded standby refuses it.
- A shard that a node of 0.5.0 leads reports nothing, so it does not split, and an unforced promotion waits with the primary open.
- A control leader on 0.5.0 writes `PROMOTED` early, as it did. Upgraded shards then still wait for their last snapshots.

Two runs rolled real nodes from the built 0.5.0, with a primary of three, a standby of one and a light load, and then promoted.

| Upgraded | Formats of primary and standby | Lost |
|---|---|---|
| The primary, and then the standby | 7 and 7 in between, and `raise-format` was refused. Then 8 and 8 | 0 of 733 |
| Only the standby | 7 and 8. The command of 0.5.0 was refused | 0 of 271 |

## Wrong guesses

- A page that completed a snapshot at first set the next size to eight times its own. The short last page of a long round then cut 32 MB to 4 MB. It now shrinks by a quarter at most.
- The first test of formats raised the primary's in the very moment of the standby's first pull, and that worked: control learns of a standby by the next heartbeat. No design closes that window, as a standby may also begin just after the rise. Its pulls are refused in both cases.
