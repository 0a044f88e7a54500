package io.tidewater.log.salvage;

import io.tidewater.consensus.wal.OldLog;
import io.tidewater.platform.Index;
import io.tidewater.platform.SetAside;
import io.tidewater.protocol.Topology;
import java.io.IOException;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.longlong.Roaring64Bitmap;

/** Which of a shard's records had finished, as far as its set-aside files prove that. */
record OldFinishes(LongPredicate hasFinished, long lastHash) {
  static final OldFinishes NONE = new OldFinishes(_ -> false, Long.MAX_VALUE);

  /**
   * A redrive or a move finishes a record whose job lives on in another. An entry has both, but an
   * index may be given only if the files have every job. Blocks.
   */
  static OldFinishes read(
      SetAside aside, OldLog log, @Nullable Index index, int shard, Topology topology)
      throws IOException {
    OldStates states = new OldStates(index, shard, topology);
    if (states.mayBeAheadOfLog()) {
      states = new OldStates(null, shard, topology);
    }
    for (OldLog.Stretch proposal : log.lastProposals(shard)) {
      states.apply(OldJobs.read(aside, proposal));
    }
    Long lastHash = states.lastOwnHash();
    if (lastHash == null) {
      return NONE;
    }
    Roaring64Bitmap ending = states.ending();
    LongPredicate finished = states::hasFinished;
    return new OldFinishes(finished.or(ending::contains), lastHash);
  }
}
