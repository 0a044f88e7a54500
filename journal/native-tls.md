# TLS runs on BoringSSL

## The problem

PHP opens a connection for each job. Over HTTPS, cold nodes on four cores took 306 jobs a second that way, a twentieth of the rate without TLS. The aim was a third.

## Options

| Option | Verdict |
|---|---|
| **Netty's `netty-tcnative`, with BoringSSL linked in** | Netty's own project, for x86 and Arm, in 2.7 MB. Netty picks it up by itself |
| The JDK's TLS over a native provider of ciphers | Not built. The handshake's own Java code would remain, and would still have to be compiled |
| A proxy on each web server that keeps connections | Not built. It is one more program for users to run |

## Measured

`bench --nodes 1 --door http --connections MODE`, from second 26 to 36, on six cores of a very busy machine. One run each. The generator could not reach the same rate in all, and a higher rate is cheaper by itself.

| | Jobs/s | Gateway's threads, µs a job | Whole node |
|---|---|---|---|
| The JDK | 600 | 1,368 | 2,232 |
| BoringSSL | 970 | 654 | 1,035 |
| BoringSSL, resumed | 1,170 | 511 | 811 |
| No TLS | 1,790 | 244 | 525 |

We had expected a tenth of the JDK's cost, and got a half. The 8.8 ms that a job had first cost must have been mostly cold code, of which BoringSSL has none.

On an idle 32-core machine, three nodes took 527 µs a job without TLS at 13,400 jobs/s, and 1,221 µs with it at 7,800, where the generator was the limit. By CPU that is a ratio of 0.43.

About a quarter of the gateway's time is now the handshake's mathematics. Two fifths of that is the post-quantum key exchange, which the JDK lacked, and we keep it. Netty also compresses the certificate in each handshake by default, which was 5%. That is off.

A session resumes only at the node that made it. Keys shared by all nodes would need rotating, and a resumed handshake still makes the key exchange, so it saves only a fifth.

## What it broke

The JDK lets a TLS 1.3 client end its stream and still read. Netty's engine for BoringSSL ends both directions at once, so such a caller gets no reply. Its hang-up still stops its change, which `AbandonedRequestsTest` now checks in place of the reply.

The library is unpacked as the certificates are read. So a node now opens its data directory first, since that finds a folder from which it can run where `/tmp` is `noexec`.

## Taken out again

It also broke certificates that had worked, so TLS is [back on the JDK](bugs/own-certificates-stop-working.md).
