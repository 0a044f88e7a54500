# A primary's format could rise above its standby's

**Found by** reading, while the rolling upgrade from 0.5.0 was planned.

**How it would show.** A primary that was upgraded first raised its format by itself, and sent its standby records and settings that this could not read.

**Cause.** Formats were compared only at `mirror start`.

**Fix.** A pull names the standby's format, and one of 0.5.0 counts as 7. Shards' leaders report older standbys in their heartbeats, and control keeps the format until there is none. `node raise-format` passes over only one that has been silent for a minute.
A standby that is older all the same gets no page and copies no setting, and says so. That also covers one whose first pull came within a heartbeat of the rise.

**Test.** `StandbyFormatTest`.

**Cost.** A standby that was removed keeps the old format for seven days, unless the operator raises it.
