# Open: a redrive in the middle of a salvage can run a replaced payload

**Found by** a model's reading of the code and the manual.

**How it shows,** by reading. With the old index lost, each payload of an edited job becomes a letter, and a bulk redrive skips an ID that has several. If the salvage has stopped for room after the first, that letter is alone, and runs.

**Cause.** A shard knows only the letters that have arrived. It cannot refuse redrives until the salvage ends, as they are what frees the room.

**No fix was tried.** The salvage could list the IDs with several records before it sends any.

**Test.** None yet. One that held back the batch with the newest payload, behind 2,000 other jobs, did not show it. Why not was not traced.
