# A job was charged, and died, for another job's crash

**Found by** an independent, model-run test, and by reading the limits that [crash-suspects.md](../crash-suspects.md) admits.

| How it showed | Cause | Fix | Test in `CrashSuspectsTest` |
|---|---|---|---|
| At an unnamed poller, a job that was killed in its lease's last second died | Only a lease that had been out for a second was company | The verdict waits until the younger lease is reported, or is a second old | `aLeaseThatExpiresBesideAYoungOne…` |
| A Java worker's only job from one dispatcher was charged | The culprit came from another | The first two losses with a dead worker are free. A client with several sources says so, and then all eight are | `aJobIsNotChargedForTheDeath…` |
| A suspect was charged when its dispatcher was lost too | Its record did not show that it had gained company | It is recorded again | `aSuspectThatGainedCompany…` |

An address also charged a job from its fourth loss, whatever its company. That is now the eighth, as elsewhere.
`aCulpritOnABusyWorkerDiesAndTakesNoOtherJob` passed before too, and shows that good jobs are as safe with no worker emptied.

**Cost.** An expiry at an address may take a second longer. [suspects-apart.md](../suspects-apart.md) has the other costs, and what remains.
