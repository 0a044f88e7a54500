# The main job beside 0.4.0

Every run of a whole workload that was made on idle machines while payloads came to be owed, the log's loop was lightened and seats moved into the map. **The aim of six passes in six is not met, and a job costs no less than at 0.4.0.**

Each letter is a fresh 32-core AMD EPYC virtual machine, and its runs are in order. Three nodes and the generators shared it and its disk. 0.4.0 is 18d105af with the load tool of c1bcf7d2.
Every run was checked off, and none lost a job. No two builds were run in turn more than once, so a single pair shows little.

"Slow sync" lists the phases in which a small synced write beside the run had a p99 over 10 ms, with that p99 and the device's MB/s.

| Machine | Build | Workload, seed | Verdict | Enqueue p99; p99.9, ms | µs a job | Slow sync |
|---|---|---|---|---|---|---|
| A | c1bcf7d2 with segments allocated ahead | `brownout`, 7101 | Failed | 55; 239 | 133 | 10-30 s: 22 at 299. 140-170: 25 at 396. 170-200: 31 at 360. 200-230: 11 at 300. The host stole 4 to 7% at first |
| A | c1bcf7d2 | The same | Passed | 22; 54 | 124 | 170-200: 16 at 365 |
| B | 187760d2 with payloads owed | `brownout`, 7201 | Passed | 17; 55 | 126 | None |
| B | 187760d2 | The same | Failed | 85; 260 | 127 | 140-170: 26 at 400. 170-200: 39 at 387 |
| B | 2876e7fb | `brownout-short`, 7202 | Passed | 14; 20 | 156 | None |
| B | 52e0b205 | The same | Passed | 16; 25 | 161 | None |
| C | A later draft of owed payloads | `brownout`, 7301 | Passed | 18; 43 | 124 | 170-200: 13 at 274 |
| C | 8e4e898a | `failover`, 7302 | Passed | | 192 | None |
| C | 8e4e898a | `idle-workers`, 7303 | Passed | | 81 | None |
| D | 3f9c5187 | `brownout` at scale 1.5 in memory, 7401 | Passed | 19; 33 | 109 | |
| D | 3f9c5187 | At scale 2 in memory, 7402 | Failed | 30; 100 | 96 | |
| E | a445ebd8 | `brownout`, 7501 | Failed | 42; 58 | 125 | 10-30: 24 at 262. 140-170: 22 at 357. 170-200: 28 at 270 |
| E | 0.4.0 | The same | Failed | 24; 105 | 116 | 170-200: 18 at 368 |
| E | a445ebd8 | `brownout-keyed`, 7502 | Failed | 85; 174 | 200 | 170-200: 40 at 379. 200-230: 22 at 312 |
| E | a445ebd8 | `many-types`, 7503 | Failed | 87; 210 | 174 | 60-70: 46 at 270 |
| E | 0.4.0 | The same | Passed | 19; 33 | 158 | None |
| E | a445ebd8 | `failover`, 7504 | Passed | | 190 | None |

The keyed run also had 262,594 jobs left after its recovery, and 1,968 were overdue at the end. Those that the report names are all of its busiest key.

## Where the time goes

`brownout.json` on E. Each cell is a445ebd8 and then 0.4.0.

| Seconds | Phase | Enqueue p99, ms | Small sync p99, ms | Written, MB/s | Read, MB/s | µs a job | Machine busy, % |
|---|---|---|---|---|---|---|---|
| 10-30 | Calm | 47, 13 | 24, 1.9 | 262, 275 | 0, 1 | 140, 115 | 30, 26 |
| 30-60 | The database is slow | 14, 13 | 2.6, 4.8 | 307, 381 | 4, 6 | 128, 117 | 29, 26 |
| 60-100 | Its recovery | 12, 10 | 2.2, 2.3 | 317, 317 | 5, 5 | 112, 112 | 27, 28 |
| 100-140 | Calm | 8.2, 7.6 | 1.5, 1.3 | 266, 265 | 1, 1 | 87, 84 | 22, 21 |
| 140-170 | All stall | 48, 11 | 22, 2.5 | 357, 402 | 4, 2 | 110, 112 | 23, 24 |
| 170-200 | Their recovery | 51, 93 | 28, 18 | 270, 368 | 0, 25 | 180, 153 | 43, 37 |
| 200-230 | Calm | 9.4, 8.8 | 1.8, 1.4 | 257, 275 | 0, 6 | 89, 88 | 22, 22 |

The cores are mostly idle, and the tail waits for the disk: in each slow phase an enqueue's p99 is about twice a bare sync's, or more. Owing payloads took a quarter off the recovery's writes, and the drain read nothing from the device. It did not make the disk quick.

At scale 2 in memory, five of the seven loaded phases were within 25 ms. The last recovery had 89 ms, with the machine 70% busy, and the phase after it 28. Which thread was full was not traced.

## A suspect: segments allocated ahead

Four of the five runs on disk with [that change](log-files-ahead.md#pages-ahead-of-the-writer) had a sync p99 of 22 to 46 ms in a phase that wrote under 320 MB/s. None of the nine without it had over 13 at such a rate. The two passes with owed payloads were without it.

That may be chance or order. In all three pairs it ran first, and twice as its machine's first run, though B's and C's first runs were sound. A guess: `fallocate` picks other blocks than delayed allocation does, and the host must then supply them.
The change had shown no gain in a whole run, so it was taken out. To settle it, run the two in turn, each first on some machine.

## One job a request

`web-tier.json` from 20 to 30 s on E, in turn.

| | a445ebd8: µs a job; enqueue p50, p99, ms | 0.4.0 | Ratio of CPU |
|---|---|---|---|
| HTTP | 213; 6.6, 15 | 240; 4.0, 12 | 0.89 |
| SQS | 237; 6.5, 15 | 274; 5.7, 19 | 0.86 |

[The same design](single-jobs.md#a-beat-for-the-gateway) took 189 µs on C, against 237 without it. The aim was 0.75. With TLS and a new connection for each job, at 2,250 a second on 16 cores, both builds' runs were void. They cost 3.7 and 4.1 ms a job.

## Small nodes

`scripts/small-nodes --quick --seconds 100` at 3f9c5187 on D, with the data in memory, on three seeds. Jobs were not checked off. The longest healthy wait was 1.9, 2.2 and 2.2 s after the kill, and 1.0, 0.38 and 0.46 s after the return.
