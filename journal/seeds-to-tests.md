# From pinned seeds to written tests

**The problem.** `once-failed.txt` pinned 107 lines of finds by seed, and five ranges of seeds kept new features away from those seeds' workloads. So a beat never met tenants, and clock faults met neither a beat nor a growing cluster.
The price bought nothing: a seed follows its path only on its own commit.

**The choice.** Every seed draws from every feature, and a find is kept as a written test. Recording each seed with its commit would keep it replayable, but would guard no later commit.

**How each line was checked.** Its fix was undone in today's code, and the likeliest tests were run. Where none failed, a new one was written, and seen to fail without the fix and to pass with it.
Two fixes had gained a second guard, and both were undone together (seeds 1455 and 50501366). Seed 68's code is gone, so its effect was planted instead.

## What went wrong

A test's name was a poor guide. These looked like the guards of their bugs, and passed with the fix undone:

| Test | Why | Now |
|---|---|---|
| The two of a rolled-back founder, in `FoundingTest` and `ReturningReplicaTest` | One has its peers up, and the other covers only the control group, which has another guard. This bug could lose saved jobs | A new test |
| `WalTest.aFileWhoseClearingFailedToSyncIsNoSegmentAgainAfterAPowerCut` | Not traced. It counts on the failed sync being that of a clearing | A new test makes that state by hand |
| `SecondSplitTest` | The count that it read has since come to leave out jobs beyond a shard's range | It also looks at the jobs themselves |
| `PlannerTest.aShardIsNotSplitAgainAndAgainForBytesThatStayOnItsNodes` | Not traced | Its line stays |

## What remains in the file

- A checkpoint whose installation came too late never freed the log (119309). No scenario was written, and the ten cases of catch-ups that were tried pass without the fix.
- A shard with a node to itself was split until its range was empty (73012853 and four more), as above.
- 19 lines of false alarms, for which the simulator was mended. Nothing tests those mends but the seeds that go on passing.

## Seeds run

Seeds 0 to 299 and the 159 pinned ones above those passed with every feature drawn, just before 7b7b16de. So did 244 from 505,000,000 up at 7b7b16de, and the tests' 388 and seven more at b15c8f69.
That is far too few for faults that one seed in thousands meets, so a large sweep of the new pairs of features is still owed.

A seed allocates about as much as before: 603 MB over 186 fresh ones, against 595 MB over 71 from the old ranges. The tests ran 469 seeds, and now run 388.

## Each line and its test

Losses and wrong answers come first, then needless reruns, stalls and delays. Each test failed with the fix undone, unless its row says otherwise.

| Seeds | Bug | Test | The test is |
|---|---|---|---|
| 135036 | A founder on a disk from when it was the only voter led alone | `ReturningReplicaTest.aFounderRolledBackToItsTimeAloneDoesNotLeadWhileItsPeersAreSilent` | New |
| 7714986 | A node that was joining its shard again, empty, answered the poll of an old disk | `ReturningReplicaTest.aNodeThatJoinsAgainDoesNotVouchForAnOldDisk` | Old |
| 17313673 | A forming shard came back to its founder, which founded it again | `FoundingTest.aShardThatLeavesItsFounderAndComesBackIsNotFoundedAgain` | Old |
| 73030186, 73087020, 73093798, 73099145 | The log reused a file that was also set aside | `SegmentFileTest.aFileThatWasSetAsideAtAStartIsNeverWrittenAgain` | Old |
| 74103000 | A removed replica's log was reused under its last checkpoint | `KeptSegmentsTest.theLogOfARemovedReplicaStaysUntilItsLastCheckpointHasEnded` | Old |
| 231011206 | A cleared file was a segment again after a failed sync and a power cut | `WalTest.aSpareThatReadsAsClearedAtAStartStaysSoThroughAPowerCut` | New |
| 6859 | A delayed first try made a job after the resend had been answered "duplicate" | `ResentEnqueueTest.aResentDuplicateDoesNotFollowALaterJobWithItsId` | Old |
| 110836, 118102 | A sweep passed over a shard that was being split off | `SweepBesideSplitTest` | New |
| 312799 | A listing that a split overtook named dead letters twice | `AdministrationTest.aSweepResumesFromItsCursorAndFindsAShardSplitOffMeanwhile` | Old |
| 6000584, 7107916 | A remembered ID that had expired came back with the clock | `RememberedIdTest.anIdThatWasFreedIsNotHeldAgainWhenTheClockGoesBack` | Old |
| 18104 | An expiry that a clock jump had made void was confirmed | `EarlyExpiryTest` | New |
| 74043639 | A resent expiry was honoured again, and cut a later lease's snooze short | `ResentEndingTest` | Old |
| 1821000038 | The give-back of a job that might not start passed for a resend | `RefusedStartTest` | Old |
| 2300000841 | A slow answer set a right clock back at a start | `TimeVoteTest.anAnswerThatWasSlowOnItsWayBackDoesNotSetARightClockBack` | Old |
| 20030354 | A count of leases missed a cold type that had left memory | `LeaseCountsTest.aColdLeaseIsCountedThoughMemoryHasForgottenItsType` | Old |
| 2184 | A type that was pushed out of its dispatcher took the count of its lost leases with it | `CrowdingTest.aTypeThatIsPushedOutDoesNotFreeTheSharedSlotOfALeaseThatHasLeft` | New |
| 400938 | A cut-off dispatcher counted a purged job as running | `LeaseTest.aRecordedLeaseIsLeftToItsShardsCountOnceThatIsOutOfTouch` | New |
| 17363997 | A split's child took jobs that an earlier split had left in the parent | `SecondSplitTest` | Mended |
| 594 | A job that finished in the relay's outbox was still sent | `OutboxTest` | New |
| 68 | A repeated old failure revoked a later lease | `StaleTest.aResentFailureLeavesTheNextLeaseAlone` | New |
| 81, 2184, 2227, 1920, 6188 | A removed node stopped with leases that were not yet recorded | `MembershipTest.aNodeLeavesOnlyOnceItsDispatcherIsEmpty` | Old |
| 101485 | A graceful stop did not wait for outcomes that were not yet confirmed | `LeaseTest.aDispatcherHoldsJobsUntilTheShardHasConfirmedItsLastOutcome` | New |
| 21159 | A removed node stopped while a shard with an old map was still feeding it | `LeaseTest.anEmptyDispatcherHoldsJobsForAsLongAsAShardMayFeedIt` | New |
| 1455 | A new leader gave a range away before it knew what a slow dispatcher had leased | `SessionsTest.aNewLeadersSplitWaitsToHearWhatASlowDispatcherHasLeased` | New |
| 601113, 1011211, 1037581, 1064459 | A dispatcher stopped at once, as its map showed the other as still down | `LoneStopTest` | Old; what was undone is the later fix, by which a lone dispatcher has its leases recorded |
| 50531767 | A stopping dispatcher was fed after it had gone idle | `InheritedJobsTest.aStoppingDispatcherThatHasSaidFarewellOpensNoRound` | Old |
| 17938, 1003708, 1033813, 1060500, 7600174 | A new leader wrote off a slow dispatcher that it had never had reason to hear from; a new leader counted a dispatcher's silence from before it had asked it anything; a new leader counted the silence of a fellow follower, which had nothing to say | `FailureDetectorTest.silenceFromBeforeASessionCountsOnlyAgainstTheShardsLastLeader` | Old |
| 7913501 | A dispatcher that had just woken was taken for deaf | `FailureDetectorTest.aDispatcherThatWakesIsNotTakenForDeafBeforeItsOtherSessionsHaveSpoken` | Old |
| 9256197 | A dispatcher that stood still twice was taken for deaf | `FailureDetectorTest.aNodeThatLostTouchIsDeafIfItSpeaksOnButNotIfItStandsStillAgain` | Old |
| 1, 3, 5 | Truncating a log threw | `GroupStoreTest.onlyDamageTakesACommittedEntry` | Old |
| 54, 110, 124 | An elected node did not serve its state until it had committed | `LossInMidCopyTest.twoSurvivorsThatWereEachAheadInOneShardDoNotWaitForEachOther` | Old |
| 2034 | Uncommitted entries filled the write-ahead log, so no election could be recorded | `WalTest.aGroupThatCannotCommitPinsNothingAndLosesNothing` | Old |
| 5008222 | Uncommitted entries pinned a shrunken log, and were too many to be copied forward | `WalTest.aTailOfAnEarlierTermCommitsThroughAFollowerWhoseLogHasShrunk` | Old |
| 5789 | A damaged replica made its peers wait for a node that had left | `WalTest.aDamagedReplicaMakesNobodyWaitForANodeThatHasLeft` | Old |
| 6709 | A leader with an old map undid a move, and made a voter of a node that had left | `HandoverTest.aLeaderChangesNoVotersByAnAimFromBeforeItsTerm` | Old |
| 9067979, 9105175 | A move made voters of full replicas that lacked jobs | `HandoverTest.aMoveDoesNotMakeTheGroupDependOnFullReplicasThatAreBehind` | Old |
| 50501366 | A follower that took no entries offered its room | `HandoverTest.aFollowerThatTheLogDoesNotReachOffersNoRoom` | Old |
| 1029650, 1005050 | A leader whose log was stuck on a full disk kept its shards, as the others were full too; a leader whose log was stuck on a full disk kept its shards | `HandoverTest.aLeaderThatCannotReclaimItsRingHandsOverThoughEveryDiskIsFull` | New |
| 5750, 6069 | A node with a damaged map waited for a control group that was waiting for it | `ForgottenClusterTest.aNodeWithADamagedMapOpensTheReplicaThatItsControlGroupWaitsFor` | New |
| 42315, 51134, 50403919, 50432045, 50492706 | A node with damaged identity and map files ignored the leader that it followed; a node with a damaged identity and map was taken for a founder | `ForgottenClusterTest.aNodeWithADamagedIdentityAndMapJoinsPeersThatHaveNoLeader` | Old |
| 912, 9210 | A lagging identity file kept a node from starting on a full disk; a damaged identity file kept a node from starting on a full disk | `IdentityTest` | New |
| 3886 | A node on a full disk kept its ballast, and could not save its map | `MapOnFullDiskTest` | New |
| 527, 596, 783, 953, 22522, 29172 | A split's child had no room for its last pass | `SplitAtQuotaTest` | New |
| 364, 33623 | A full replica could neither compact nor catch up; room kept for compaction stopped the spill that would have freed the log | `QuotaTest.aCompactionThatHasNoRoomDoesNotKeepTheLogFromBeingFreed` | Old; it covers the compaction, and not the catch-up |
| 109586 | Spills went by an old measurement of the file system, and left the index no room | `QuotaTest.spillsSinceTheFileSystemWasMeasuredCountAgainstAWrite` | New |
| 2092604 | Catch-ups grew the index past the quota between two measurements | `QuotaTest.jobsThatCameSinceTheIndexWasMeasuredCountAgainstAWrite` | Old |
| 2095165 | A removed replica's files stopped counting against the quota before they were deleted | `LogTierTest.aRemovedReplicaCountsAgainstTheQuotaUntilItsFilesAreGone` | Old |
| 5564 | A replica that left while the disk was full was never erased | `LogTierTest.aReplicaThatIsRemovedWhileItsCheckpointWaitsForRoomIsErased` | New |
| 18460, 304169 | A read that outlived its replica made a deleted file anew | `ReadGateTest` | New |
| 1019576, 1020080, 1052974, 1076466, 1090302, 2027478, 2096549, 5008222, 5033203, 5023560, 5040039 | A full disk did not drain; the ballast went at once to a program that was still writing | `DiskSpaceTest.aBacklogDrainsThoughAnotherProgramTakesEveryByteThatIsFreed` | Old |
| 5019034, 5026907 | A full follower took new jobs until its log could not even record a vote | `DiskSpaceTest.aFullFollowerKeepsRoomToDrainWhileOthersTakeNewJobs` | Old |
| 7605839 | A full follower's log stuck while the third replica was behind | `BallastTest.aDeletedFileGivesBackAllThatItTook` | Old |
| 15003286, 17038802 | A power cut dropped a new ballast, whose folder was not synced | `BallastTest.aNewBallastSurvivesAPowerCut` | Old |
| 21030747, 40330386 | The copy of a damaged log passed the quota | `BallastTest.itGivesWayToTheCopyOfADamagedLogInAFullQuota` | Old |
| 50524992, 50534566, 50494403 | A power cut brought deleted files back | `OldFilesTest` | Old |
| 73080303 | Jobs were refused for the room of set-aside files that were being deleted | `SalvageTest.aNodeDoesNotRefuseJobsForOldFilesThatItHasJustDeleted` | Old |
| 22090281 | Set-aside files kept out the replica that their release needed | `SalvageTest.oldFilesMakeWayForAReplicaWithoutWhichItsShardCannotCommit` | Not undone: it came with the fix, whose code has been replaced since |
| 73065956 | A stand-in and the home shard outbid each other's counts for ever | `IssuerTest.aStandInYieldsOnceTheHomeShardHasCountedItsShard` | Old |
| 30488, 34161, 34441 | A resize that crossed a move left a subscription that the worker had forgotten | `SubscriptionTest.aSubscriptionWhoseResizeMayHaveCrossedAMoveIsEndedAgain` | New |
| 2001168, 2052580 | A worker followed a late Move to a drained node, and stayed there | `SubscriptionTest.aWorkerIsNotMovedToANodeThatNoLongerServesItsQueue` | Old |
| 401437 | A dispatcher short of memory noted no type that had no worker there, and so called none | `MemoryBoundTest.aDispatcherThatIsShortOfRecordsStillCallsTheOnlyWorkerOfAWideQueue` | New |
| 132207 | Sessions and idle types left a dispatcher no room to note a waiting type | `MemoryBoundTest.aNewTypeIsOfferedAtOnceThoughSessionsAndIdleTypesFillTheRecords` | Old |
| 1021400, 1098537, 3004617 | Sessions filled a dispatcher of 64 KB, and whoever came later waited | `CrowdingTest.everyQueueIsServedThoughTheirWorkersDoNotAllFit` | Old |
| 40180151 | The bound on credit went negative | `CrowdingTest.sessionsThatLeaveNoRoomForCreditKeepTheirRounds` | Old |
| 4820000124 | A refused listing put off the one that an idle worker needed | `CrowdingTest.aTypeThatFoundNoRoomWhileItsWorkerWasBusyStartsOnceThatIsIdle` | Old |
| 32080 | Ten shards outgrew a dispatcher of 64 KB | `CrowdingTest.longJobsThatPinEveryTypeRecordDoNotKeepAnotherQueueOut` | Not undone: it came with the fix, whose code has been replaced since |
| 50384035, 50423168, 40272017 | Each crash suspect cost an emptying of the worker | `BlindSpotsTest.harmlessSlowSuspectsTakeNoMoreThanTwiceAsLongOnALoneWorker` | Not undone: the rest of this bug is [open](bugs/slow-suspects-clear-slowly.md), and the test is expected to fail |
| 92 | A queue stayed with a dispatcher that its workers had left | `ResizeTest` | Old |
| 2054521 | A new leader left a job with a dispatcher whose workers had gone | `InheritedJobsTest.aJobAtADispatcherThatItsWorkersHaveLeftIsOfferedElsewhereAtOnce` | Old |
| 301703, 326705 | A split's child that was briefly short of room took a second to ask again; a split's child took a second to ask again | `SplitHandoverTest.aNewLeaderWithoutRoomKeepsAskingWhetherTheParentHasStopped` | Old |
| 7504551 | A split's child changed leader, and asked the parent's followers one by one | `SplitHandoverTest.theNewLeaderFindsTheParentsWhereverItIs` | Old |
| 8053649, 10000325, 10019842 | A split waited a second for a young lease to be recorded | `LeaseTest.aRecallHasAYoungLeaseRecordedAtOnce` | Old |
