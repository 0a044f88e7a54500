# Encoding records from their declarations

The state machines switch over sealed families of records, about a hundred in all. Three ways to turn them into bytes were weighed,
on paper:

- **Protocol Buffers.** Well kept, and it evolves gracefully. But its generated classes cannot be sealed or destructured, so each
  message would be declared twice and converted, or the state machines would lose their exhaustive switches.
- **A hand-written reader and writer for each.** Fastest, and perhaps 1,500 lines in which every field is named three times.
- **One codec driven by the record's declaration**, with method handles: about 300 lines, once.

The third was built. Every length is checked against the bytes that remain, in one place, which leaves the fuzzer little to find.
The cost is that a changed declaration silently changes the format. A committed data directory, which a test must open whole, guards
the stored half of that.

The first version called one method handle a field, which the JIT compiler cannot see through. Joining a record's steps into one handle took a
microbenchmark of encoding and decoding from 1.4 to 0.9 µs.

## Generated classes

Inside a busy node the codec cost far more than that microbenchmark said: 11 µs a job when calm and 20 in a recovery, summed over three nodes (async-profiler, 27,000 jobs/s on 12 cores). Four causes:

- A message with a trailer was decoded twice, and every lease token has one. So a worker copied each payload twice.
- Each field went through a boxed value, an interface call and a lambda that all records shared. In a cache that is cold at every message, each step is a miss.
- Each byte was a call on one of four kinds of `ByteBuf`.
- Each record's method handle became dozens of small classes, for the compiler to inline again.

| Option | Why, or why not |
|---|---|
| Hand-written codecs for the hot messages | Each format would be written twice |
| An annotation processor | The same code as below, but every module's build would depend on it |
| Unboxed method handles in a constant | Fast once compiled, but slowest in a cold node |
| **A class for each record, generated with ASM as it is first used** | Chosen. The JDK's own class-file API is not in Java 17, which the client supports |

The class has one call for each component. Small fields go through an array, and payloads go straight to and from the buffer. A first pass finds the trailer without making anything.
The price is that an encoded record cannot be private, and 125 KB of ASM in the client.

One encoding and decoding through a direct buffer, with payloads of 2,500 bytes, in two JVMs each on busy cores. Times are of each JVM's best round.

| | Before | After |
|---|---|---|
| `Enqueue` | 830 and 980 ns, 3,184 bytes allocated | 590 and 590 ns, 3,352 bytes |
| `Report` | 490 and 780 ns, 1,848 bytes | 300 and 350 ns, 656 bytes |
| `Deliveries` | 1,500 and 1,560 ns, 7,880 bytes | 910 and 920 ns, 3,712 bytes |
| The compiler's time in the whole run | 3.3 and 4.2 s | 1.5 and 1.8 s |

On 200,000 random messages of every family, both codecs wrote the same bytes. With one byte of each damaged, they read the same value or both refused it, except for 153 that only the new one refused:
trailers out of order, or with a number past 32 bits. No release writes either.

In a node the gain is smaller. A later profile at the same load had 8.9 µs a job when calm, and 11.7 in a slower recovery, with other changes in between. A fifth of what is left is copying.
Most of the rest looks like the first touch of bytes and objects that another thread has made, which no codec can save.
