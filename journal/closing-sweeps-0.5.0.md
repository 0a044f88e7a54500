# The sweeps before 0.5.0

The aims are 30,000 fresh simulator seeds and 100,000 model scripts. The scripts ran twice. The seeds fall short: 25,025 ran, most at idle priority beside other work, and only 2,000 of them on the last commit that was swept.

| Commit | What | Failed |
|---|---|---|
| 078c51e7 | 10,000 simulator seeds from 810000000 | 6 |
| a372317d | 4,293 from 820000000 | 7 |
| 2f13388d4 | 1,058 from 830000000, and 7,000 from 840000000 | 4 |
| 1bd6744b6 | 674 from 842000000 | 0 |
| 315969578 | 2,000 from 843000000 | 1 |
| 315969578 | Two regions: 53 seeds from 844000000, and 121 from 845000000 | 0 |
| 971b4aec | 100,000 model scripts from 62809091170; 122 were judged only in part | 0 |
| 315969578 | 100,000 from 84300000000, in ten runs; 116 were judged only in part | 2 |

All 1,830 pairs of features met in each run of scripts. None had `--disasters`. The product changed again after 315969578, in cade90f01 and 63ac96c52.

## Each failure

Each was replayed on its own commit. Where a dispatcher was at fault, its memory and types were printed every 100 ms of the failing wait.

| Seeds | Cause | Fate |
|---|---|---|
| 820002655 | [One full disk of three had enqueues refused](bugs/one-full-disk-refuses-jobs.md) | Fixed in ce499090c |
| 820003185 | [A refused start still counted against a rate](bugs/returned-start-is-dropped.md) | Fixed in c3b803937 |
| 810000019, 820001065, 810000054 | [A type with one long job was made to leave](bugs/leaving-type-starts-nothing.md). The last also had an outsize job | Fixed in b1b0f8663 |
| 810002727, 810004288, 820000842, 820002251, 820003138, 820004171, 840000723, 840003028 | [A job of over a quarter of a 64 KB dispatcher](bugs/outsize-job-waits-for-room.md) | Eased in b1b0f8663, and open |
| 840001544 | [A type got no record](bugs/running-types-fill-records.md) at a dispatcher of 64 KB | Open |
| 810002574 | [A worker lost its turn](bugs/workers-beyond-memory-take-turns.md) there for 5 s | Open |
| 810001406 | [A paused leader dated a job early](bugs/paused-leader-dates-jobs-early.md), and a purge by age removed it | Open |
| 843000080 | [A lease of 200 ms ran out while its renewal was recorded](bugs/slow-renewal-loses-lease.md) | Open |
| 840006324 | The simulator's own tidying missed a job that expired during its purge. It deleted that letter later, between the final listing and the statistics, which were right | Mended in 96811ea92, with no check changed |
| Script 84300047359 | [A rate's new issuer waits after a split](bugs/rate-late-after-split.md) | Open |
| Script 84300068603 | [A key's sequence fell after a restore](bugs/sequence-falls-after-restore.md) | Open |

Both scripts, once shrunk, fail at 2f13388d4 too. A fix shifts a seed's path, so each fix is shown by a written test and not by its seed.

**Wrong guesses.** Nine seeds were first put down to workers that do not fit, and only one was that. The refusal was put down to set-aside files, and the early date to a stated limit.

## The smallest dispatchers

Of the 18 failed seeds, 13 are calm runs with a dispatcher of 64 KB, which is a 64th of the product's least. So 400 such seeds from 841000000 ran on 2f13388d4, with and without the changes of b1b0f8663. They are not counted above.

Without them 17 failed, and with them 12, which is too few to prove a gain. Eight of the 12 were replayed: four had an outsize job, and in four the type had no record for most of the wait. The rest were not traced.
So about one seed in a thousand can still be expected to fail. The sizes and the checks were left as they are.
