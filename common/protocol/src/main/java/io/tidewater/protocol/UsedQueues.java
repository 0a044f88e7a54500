package io.tidewater.protocol;

import static java.util.Objects.requireNonNullElse;

import java.util.Map;
import java.util.TreeMap;

/** The map's record of the queues that have had a job since SQS last deleted them, if it has. */
public final class UsedQueues {
  /** With so many on record no more are added. */
  public static final int COUNT_MAX = 5_000;

  /** In one heartbeat, or one change of the map. */
  public static final int BATCH_MAX = 256;

  /** In a queue's default policy. */
  public static final String DELETED_LABEL = "sqs:DeletedAt";

  /** A use whose leader stopped before it was on record may be dated as late as its next report. */
  private static final long DATING_LAG_MILLIS = 60_000;

  private UsedQueues() {}

  public static boolean haveRoomIn(ClusterMap map) {
    return map.used().size() < COUNT_MAX;
  }

  /** Whether a use at that time has yet to be recorded. */
  public static boolean isNews(ClusterMap map, String queue, long usedAtMillis) {
    if (!haveRoomIn(map) || map.used().containsKey(queue)) {
      return false;
    }
    long deletedAtMillis = deletedAtMillis(SqsLabels.policyOf(queue, map));
    // Only its creation brings a FIFO queue back.
    return usedAtMillis > deletedAtMillis && (deletedAtMillis == 0 || !SqsLabels.isFifo(queue));
  }

  /** False only if the record shows that the queue had had no job by then. */
  public static boolean mayHaveHadJobBy(ClusterMap map, String queue, long millis) {
    boolean isFromBeforeRecord = map.lettersMarkedFromMillis() != null;
    return isFromBeforeRecord
        || !haveRoomIn(map)
        || SqsLabels.number(SqsLabels.policyOf(queue, map), SqsLabels.LAST_DELETED) > 0
        || map.used().getOrDefault(queue, Long.MAX_VALUE) <= millis + DATING_LAG_MILLIS;
  }

  /** 0 if the policy tells of no deletion. */
  public static long deletedAtMillis(Policy policy) {
    return SqsLabels.number(policy, DELETED_LABEL);
  }

  public static Policy withoutDeletion(Policy policy) {
    Map<String, String> labels = new TreeMap<>(requireNonNullElse(policy.labels(), Map.of()));
    labels.remove(DELETED_LABEL);
    return policy.withLabels(labels.isEmpty() ? null : labels);
  }
}
