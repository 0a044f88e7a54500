package io.tidewater.log.salvage;

import io.tidewater.consensus.raft.Epochs;
import io.tidewater.log.copy.LogMessage;
import io.tidewater.log.store.entry.Changes;
import io.tidewater.log.store.entry.Survival;
import java.util.List;
import java.util.stream.LongStream;

/** The jobs that a salvage has sent or knows to have finished, for the owners of some hashes. */
record Coverage(long firstHash, long lastHash, List<Survival> survivals) {
  private static final int EXCEPTIONS_MAX = 64;

  /**
   * A later leader may have given the numbers after the last commit to other jobs, so those hold
   * only for a log that ends in the same term.
   *
   * @param unmet ascending, the unfinished jobs that could not be read
   */
  static Coverage of(
      LogMessage.History from,
      Changes.Range range,
      long committedBelow,
      long loggedBelow,
      LongStream unmet) {
    List<Long> first = unmet.limit(EXCEPTIONS_MAX + 1).boxed().toList();
    long end = first.size() > EXCEPTIONS_MAX ? first.getLast() : Long.MAX_VALUE;
    int shard = from.shard();
    long epoch = Epochs.of(from.term());
    long last = range.lastHash();
    return new Coverage(
        range.firstHash(),
        last,
        List.of(
            new Survival(shard, epoch, null, Math.min(end, committedBelow), first, last, 0),
            new Survival(shard, epoch, from.term(), Math.min(end, loggedBelow), first, last, 0)));
  }
}
