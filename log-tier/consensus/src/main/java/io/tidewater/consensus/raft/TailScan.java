package io.tidewater.consensus.raft;

import io.tidewater.consensus.state.Entry;
import io.tidewater.consensus.state.EntryLog;
import java.util.function.Predicate;

/** Shows a visitor the proposals that have yet to be applied, for as long as it returns true. */
record TailScan(Replica replica, Predicate<byte[]> visitor, Runnable done) {
  private static final long READ_BYTES = 1 << 20;

  void from(long first) {
    EntryLog log = replica.log();
    for (long index = Math.max(first, replica.store().applied() + 1);
        index <= log.last();
        index++) {
      if (log.kindAt(index) != Entry.Kind.PROPOSAL) {
        continue;
      }
      byte[] data = log.dataAt(index);
      if (data == null) {
        readFrom(index);
        return;
      }
      if (!visitor.test(data)) {
        break;
      }
    }
    done.run();
  }

  private void readFrom(long first) {
    replica.readBack(
        first,
        READ_BYTES,
        entries -> {
          if (entries.stream()
              .allMatch(
                  entry -> entry.kind() != Entry.Kind.PROPOSAL || visitor.test(entry.data()))) {
            from(first + entries.size());
          } else {
            done.run();
          }
        });
  }
}
