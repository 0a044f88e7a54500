package io.tidewater.log.store.index;

/** What the files that hold cold jobs are called. */
public final class SpillNames {
  public static final String FOLDER = "spill";
  public static final String KEPT_PREFIX = "log-";

  private SpillNames() {}

  /** Of a spill file, or with a negative number of a kept segment. */
  public static String of(int shard, long file) {
    return file < 0 ? ofKept(-file) : FOLDER + "/" + shard + "-" + file;
  }

  public static String ofKept(long segment) {
    return FOLDER + "/" + KEPT_PREFIX + segment;
  }
}
