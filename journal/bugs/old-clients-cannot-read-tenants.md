# The last release's clients could not read a job with a tenant

Fixed, and never released. **Found by** reading f5f9ff8e against the rules for extensions.

**How it shows.** A Java worker of 18101d19 that is given such a job cannot decode the message. On a cluster with no tokens, one schedule with a priority would have kept every such client from reading the map.

**Cause.** The field was not advisory, so that an old *node* would refuse it. `HeldFormatTest` looks only at clusters that hold format 4, where no such job exists.

**Fix.** The field is advisory. The client refuses such a job or schedule itself until the format is 5, since an old node would now drop the field in silence.

**What it leaves.** A backup that is taken with the old client has no tenants or priorities.

**Test.** `HeldFormatTest.theLastReleasesClientsCanReadAJobWithATenant`.
