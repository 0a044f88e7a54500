# Damaged bytes were refused for different reasons, by their place in an array

**Found by** `CodecBytesTest`, seed 1.

**How it showed.** One damaged message was "unsupported" alone, and "malformed" ten bytes into an array. New fields had changed the messages that the seed makes.

**Cause.** An extension's offset was added to the value's start, and a huge one overflowed only if that start was not 0.

**Fix.** `Trailer` keeps offsets within the value.

**Test.** `CodecBytesTest.damagedBytesAreRefusedOrReadAlikeWhateverLiesAroundThem`, which failed before the fix.
