# Two local clusters could choose the same ports

**Found by** reading, in a model-run search for tests that fail now and then. No run of the suite is known to have failed so.

**How it shows.** Four processes each asked for 40 rows of six free ports. In three runs, 28, 14 and 5 ports went to more than one process. Of two nodes with one port, the second cannot start.
The suite starts dozens of clusters from several processes at once, and `tidewater dev --port 0` chooses in the same way.

**Cause.** A port counted as free if nothing listened on it. Nothing does while its node starts, or is down.

**Fix.** `FreePorts` holds the same number in UDP until its process ends, and passes over those that are held. `ChaosCommandTest` takes its ports from there too. In three runs as above, no port went to two processes.

**The limit.** A fixed `--port`, `chaos` by default and the embedded node claim nothing.

**Cost.** One descriptor for each port, in the process that starts the nodes.

**Test.** `FreePortsTest`, which failed three times of three without the fix.
