# The outbox stopped for good once a claim took ten seconds to send

**Fixed.** An independent, model-run test of 0.5.0 gave the relay 2 Mbit/s. No row was deleted in 120 s.

**Cause.** A claim had up to 4 MB, and PostgreSQL ended the idle connection while it was sent. Each try sent all of it again.

**Fix.** The relay keeps its connection busy while it waits. `RoundSize` starts at 256 KB and follows the slowest step, aiming at two seconds at most. Confirmed rows are not sent again. The same 8 MB now drain in 31 s.

**Test.** `RoundSizeTest`. No test in the build shapes a link.
