package io.tidewater.log.store;

/** Chooses the hot jobs that a shard's next checkpoint copies to a spill file. */
final class SpillChooser {
  static final int JOBS_PER_FILE_MAX = 50_000;
  private static final int SMALL_JOB_BYTES = 512;
  private static final int SMALL_HOT_JOBS_MAX = 60_000;

  private final ShardStore store;
  private long throughIndex;
  private long belowSequence;
  private boolean pinched;

  SpillChooser(ShardStore store) {
    this.store = store;
  }

  void wantThrough(long logIndex) {
    throughIndex = Math.max(throughIndex, logIndex);
  }

  void wantAll() {
    belowSequence = store.nextSequence();
  }

  /** How far the log waits to be freed. */
  long throughIndex() {
    return throughIndex;
  }

  /**
   * As many as the disk has room for, but at least one if any is wanted.
   *
   * @param emptying whether every hot job is wanted
   */
  Spill choose(boolean emptying) {
    boolean pinchedNow = store.storage.space().isPinched();
    if (pinchedNow && !pinched) {
      // The log asks again, and for less now that it knows that the disk is full.
      throughIndex = 0;
    }
    pinched = pinchedNow;
    Spill spill = oldest(nextSpillJobsMax(), emptying);
    while (spill.size() > 1 && !fits(spill)) {
      spill = oldest(spill.size() / 2, emptying);
    }
    return spill;
  }

  boolean fits(Spill spill) {
    boolean freesLog = spill.getLast().addedIndex() <= throughIndex;
    return store.storage.space().canSpill(spill.bytes(), freesLog);
  }

  /** Small jobs cost about as much to describe in memory as to write out, so they go early. */
  private boolean isCrowded() {
    Tally hot = store.hot.lanes.total();
    return hot.jobs() >= SMALL_HOT_JOBS_MAX && hot.bytes() / hot.jobs() < SMALL_JOB_BYTES;
  }

  /**
   * Shards fill at one rate, so all their replicas would spill at the same moments. A first spill
   * of random size sets them apart for good.
   */
  private int nextSpillJobsMax() {
    return store.cold.filesByFirst.isEmpty() && isCrowded()
        ? 1 + store.storage.platform().random().nextInt(JOBS_PER_FILE_MAX)
        : JOBS_PER_FILE_MAX;
  }

  private Spill oldest(int jobsMax, boolean emptying) {
    boolean all = emptying || isCrowded();
    return store.hot.choose((chosen, sequence, addedIndex, length) -> {
      boolean aged = all || addedIndex <= throughIndex || sequence < belowSequence;
      boolean fits =
          chosen.isEmpty()
              || (chosen.bytes() + length <= store.storage.fileBytesMax()
                  && chosen.size() < jobsMax
                  && chosen.errorBytes() < store.errorBytesPerWrite()
                  && sequence - chosen.pages.getFirst().first < SpillFile.SPAN_MAX);
      return aged && fits;
    });
  }
}
