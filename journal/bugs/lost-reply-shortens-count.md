# A purge from Node.js or Python counted too few jobs if a reply was lost

**Found by** a model's reading of the clients.

**How it showed.** With every second reply dropped, a purge of 4,500 jobs gave a lower number.

**Cause.** A shard adds up the tries at one step of a bulk call, but only the gateway named those. To the shard, the client's retry was a new call.

**Fix.** The clients send `Tidewater-Step`, and the gateway names its request to the shard by it. Nothing new is stored or sent between nodes. A gateway of 0.3.0 ignores the header, and counts as before.

**Options rejected on paper.** A dry run beforehand is wrong while workers finish jobs. Naming a request that spans several steps fails because its retry takes other steps.

**Cost.** One HTTP request for each shard and each 1,000 jobs, in place of one for each 2 s.

**Test.** `HttpRemovalsTest.aCountIncludesTheJobsOfLostReplies`. `ScriptedInterfacesTest` no longer excuses these counts.
