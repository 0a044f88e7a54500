# A job that hangs at an unnamed poller may be spared its attempt

**A limit**, and [checked as one](../what-cannot-be-fixed.md).

**Found by** `chaos`, whose check of attempts has to accept either answer here.

**How it shows.** A lease expires while another from the same address has been out for over a second. It costs no attempt, though the poller may be alive. So the job runs more often than its policy allows.

**Cause.** At that moment a crash of both jobs and a hang of one look the same. A later poll proves nothing, as it may come from a restarted process.

**Tried.** The verdict now waits for the other lease's fate, but only while that one is under a second old. Waiting for any lease would hold a retry, and the answer `stale`, for up to 12 hours. Charging in doubt would kill good jobs, which is worse.

No rule can do both. In the test, the dispatcher hears two polls and then nothing. It hears just the same if the long job kills the process, and then the other must not be charged.
Only the long lease's next report tells them apart, by when the spared job has run again. A poller that gives each process a name and renews its leases is not affected, as its leases expire only when it dies.

**Mended in part.** One long lease used to spare a job eight times running. But a run can crash its process only once, so a job is now spared at most once for each lease that stays open beside it.
The count starts again when one of those ends, or another job is spared there. `CrashSuspectsTest.eachLongJobSparesItOnlyOnce` failed before.

**Test.** `CrashSuspectsTest.aJobThatHangsBesideALongOneAtItsAddressIsCharged`, expected to fail.
