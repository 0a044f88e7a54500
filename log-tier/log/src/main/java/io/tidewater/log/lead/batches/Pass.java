package io.tidewater.log.lead.batches;

import io.tidewater.log.batch.BatchMessage.Seen;
import io.tidewater.log.batch.PartBits;
import io.tidewater.log.store.entry.JobRef;
import io.tidewater.protocol.batch.Awaits;
import io.tidewater.protocol.batch.PartEnd;
import io.tidewater.protocol.batch.Progress;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** One turn through the parts of a batch that have not completed, a page at a time. */
final class Pass {
  private static final int PAGE_PARTS_MAX = 4_096;

  /** Most searches for missing parts meet a pending one at once, and end there. */
  private static final int FIRST_PAGE_PARTS_OF_SEARCH = 16;

  private static final int NAMED_MAX = 20;

  final CallNeed need;
  final long recoveredAtMillis;
  private final long job;
  private final Progress progress;
  private final @Nullable Long earlierDigest;
  private final List<Integer> firstMissing = new ArrayList<>();
  private int from;
  private int missing;
  private long digest;
  private boolean hasMetPending;

  /** {@code earlier} is the pass that has just ended, if this one is to repeat it. */
  Pass(
      CallNeed need,
      JobRef job,
      Progress progress,
      long recoveredAtMillis,
      @Nullable Pass earlier) {
    this.need = need;
    this.job = job.sequence();
    this.progress = progress;
    this.recoveredAtMillis = recoveredAtMillis;
    earlierDigest = earlier == null ? null : earlier.digest;
  }

  /** Only a catch-up goes on while the counts change, as it concludes nothing from them. */
  boolean serves(CallNeed needNow, JobRef jobNow, Progress progressNow) {
    return need == needNow
        && job == jobNow.sequence()
        && (need == CallNeed.CATCH_UP || progress.equals(progressNow));
  }

  /** Empty once it has ended. */
  long[] nextPage(PartBits bits) {
    boolean isSearch = need == CallNeed.FIND_MISSING;
    if (isSearch && hasMetPending) {
      return new long[0];
    }
    int count = isSearch && from == 0 ? FIRST_PAGE_PARTS_OF_SEARCH : PAGE_PARTS_MAX;
    long[] page = bits.uncompleted(from, progress.parts(), count);
    from = page.length == 0 ? from : (int) page[page.length - 1] + 1;
    return page;
  }

  /** {@code counted} is how the part stands in the bits, with this answer among them. */
  void note(Seen part, PartEnd counted) {
    digest += new SplittableRandom(part.record() * Awaits.PARTS_MAX + part.part()).nextLong();
    if (counted == PartEnd.PENDING && part.end() != null) {
      hasMetPending = true;
    } else if (counted == PartEnd.PENDING && missing++ < NAMED_MAX) {
      firstMissing.add(part.part());
    }
  }

  /**
   * Whether each part showed the same failure as in the pass before. Shards answer at different
   * times, and only this shows that all parts had failed at one moment, between the two.
   */
  boolean repeatsEarlier() {
    return earlierDigest != null && earlierDigest == digest;
  }

  boolean foundOnlyMissing() {
    return !hasMetPending && missing > 0;
  }

  String nameMissing() {
    return firstMissing.stream().map(String::valueOf).collect(Collectors.joining(", "))
        + (missing > NAMED_MAX ? " and " + (missing - NAMED_MAX) + " more" : "");
  }
}
