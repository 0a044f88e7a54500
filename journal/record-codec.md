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
