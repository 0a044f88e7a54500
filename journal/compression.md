# Payloads are compressed with LZ4, in the client

## The problem

A payload is written to three logs, and again if it spills. It crosses the network to the leader, two followers, a dispatcher and a worker.
With three nodes on one machine the disk is full of work before the CPUs are. Compressing once, before the first hop, shrinks all of that,
and for Java clients costs the servers nothing.

## Codecs

4,000 synthetic payloads of 2 to 8 KB, on one thread of a busy machine. Times are CPU microseconds a job to pack and unpack, from the last of four
rounds; the round before was up to 2.4 times slower to pack and 3.8 to unpack. "Half" is the workloads' kind: half one short pattern, half random bytes. The JSON is
generated chat messages with UUIDs, numbers and Zipf-distributed words.

| | Half: size, pack, unpack | JSON | Random |
|---|---|---|---|
| None | 1, 0, 0 | 1, 0, 0 | 1, 0, 0 |
| LZ4, native | 0.51, 2.9, 1.1 | 0.62, 9.0, 2.2 | 1, 3.0, not needed |
| LZ4, pure Java | 0.51, 5.8, 1.9 | 0.62, 24.5, 7.5 | 1, 5.2, not needed |
| zstd level 1 | 0.51, 5.5, 1.3 | 0.41, 18.0, 8.3 | 1, 6.1, not needed |

The workloads cannot tell the codecs apart, and JSON can: zstd leaves a third fewer bytes, for 15 us more. It is
[a patch](compression-zstd.patch) that passes the same tests against a real node. LZ4 won narrowly. The gateway compresses on the servers' own CPUs,
where 15 us is a quarter of the target for a job. Its jar is 0.8 MB against 6.3 MB, and it works where no native library loads.
A fleet that sends JSON and is short of disk would be better off with zstd.

## On a cluster

One producer flat out for 2.5 s and one worker, "half" payloads, three nodes on one disk, in alternate runs. The first pair includes
the JIT's warm-up. The machine was shared, at a load average of about 60.

| Compression | Jobs/s | Server CPU a job | Disk bytes a payload byte a replica |
|---|---|---|---|
| Off | 30,800; 66,100; 60,900 | 278; 102; 133 us | 1.10; 2.30; 1.80 |
| On | 70,700; 94,200; 91,100 | 133; 77; 79 us | 0.94; 0.94; 0.97 |

Disk bytes include whatever else the nodes wrote in those seconds, which was not separated out. These figures say nothing about
incompressible payloads, which pay 3 us in the client and gain nothing.

## What it broke

Nodes bound deliveries and pages by stored bytes, and 1 MiB of zeros is stored in 4 KB. A poll for a thousand such jobs would have
expanded to a gigabyte inside a gateway. The client now gives back what exceeds 10 MiB in one poll, and asks again for a smaller page of dead letters.
Nodes cannot check a block without expanding it, so a producer can lie. Its job becomes a dead letter with that reason, and no handler sees it.
