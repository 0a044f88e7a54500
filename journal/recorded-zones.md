# A schedule carries its time zone's offsets

## The problem

Each shard's leader worked out a schedule's ticks by its own JDK. A tick's instant is in its job's ID, and the ID chooses the shard. So where two JDKs disagreed about a zone, a tick could make two jobs or none.
That is no remote case: zone data 2026a and 2026c put Vancouver an hour apart in January. It was found by reading.

A zone that a JDK lacked was worse, and was shown on real nodes. Every leader threw on reading the schedule, so its node stopped, and stopped again at each start.

## Options

All but the last were weighed on paper.

| Option | Why not |
|---|---|
| Catch the exception, and report the schedule | That node's shards make no ticks, and two sets of rules still make two jobs |
| Name a tick by its local time | Job IDs are documented, and programs parse them |
| Ship zone data with the product | A rolling upgrade mixes two sets again, and a new rule would need a release |
| Record the rules once, when the schedule is set | A newer JDK would no longer correct a schedule |
| **Record the offsets in the map, and let the control leader update them** | Chosen |

## The design

A schedule holds its zone's offsets from its start until at least two years ahead, at about 15 bytes a year. Shards read nothing else.
The control leader reviews them when it is elected, and daily. It never applies older zone data over newer.

An update changes nothing before an hour from now, so shards whose maps differ make the same ticks. If the offset differs at that moment, the change is recorded like one for daylight saving. A daily job then still runs once on that day.
The past is never trimmed: a new leader goes through all ticks since its shard's last one, and other offsets would give it other IDs.

## What it leaves

- A schedule that 0.4.0 stored goes by each node's JDK until the first control leader has recorded it. That takes a second for each 16 KiB of such schedules.
- A leader that has no new map for over an hour, just as the rules change, could make a tick by the old ones.
- A new schedule is refused if the control leader's JDK lacks its zone.

**Tests.** `ZoneDataTest` and `ZonePlanTest`.
