package io.tidewater.client;

import io.tidewater.protocol.Policy;
import io.tidewater.protocol.PolicyChange;
import java.io.IOException;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;

/**
 * How far an unfinished restore has got, so that a merge can finish it without bringing back the
 * jobs that have run since. The cluster keeps that in the labels of a policy until the restore
 * ends. A place in a backup is known by the digest of all bytes before it.
 */
final class RestoreProgress {
  private static final String QUEUE = PolicyChange.RESTORE_QUEUE;
  private static final long SAVE_EVERY_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** Two backups of one cluster can begin alike, and that shows only after parts were skipped. */
  static final class OtherBackupException extends IOException {
    private static final long serialVersionUID = 1;

    OtherBackupException() {
      super("this is not the backup whose restore was cut short; send it again to merge all of it");
    }
  }

  private final Admin admin;
  private final String source;
  private final Map<String, String> earlier;
  private final long startedAtMillis;

  private long partsToSkip;
  private long parts;
  private String firstDigest = "";
  private String lastDigest = "";
  private long savedAtNanos = System.nanoTime();

  /** Only a merge carries on, as any other restore finds the cluster empty. */
  RestoreProgress(Admin admin, long sourceClusterId, boolean merge) {
    this.admin = admin;
    source = Long.toHexString(sourceClusterId);
    if (!merge) {
      clear();
    }

    earlier = Objects.requireNonNullElse(admin.policy(QUEUE, source).own().labels(), Map.of());
    startedAtMillis = admin.stats(false).timeMillis();
  }

  /** Cluster time from which a purge may have taken jobs of the parts that it {@link #covers}. */
  long coveredSinceMillis() {
    return Long.parseLong(earlier.getOrDefault("since", "0"));
  }

  /** Whether the next part, which ends with this digest, has been restored before. */
  boolean covers(String digest) throws OtherBackupException {
    if (parts == 0 && digest.equals(earlier.get("first"))) {
      partsToSkip = Long.parseLong(earlier.getOrDefault("parts", "0"));
    }
    if (parts + 1 == partsToSkip && !digest.equals(earlier.get("last"))) {
      clear();
      throw new OtherBackupException();
    }
    return parts < partsToSkip;
  }

  boolean isAtStart() {
    return parts == 0;
  }

  /** The cluster has, or has had, every job up to here. */
  void reached(String digest) {
    firstDigest = parts++ == 0 ? digest : firstDigest;
    lastDigest = digest;
    if (System.nanoTime() - savedAtNanos >= SAVE_EVERY_NANOS) {
      save();
    }
  }

  void save() {
    if (parts > partsToSkip) {
      Map<String, String> labels =
          Map.of(
              "first",
              firstDigest,
              "parts",
              Long.toString(parts),
              "last",
              lastDigest,
              "since",
              Long.toString(startedAtMillis));
      admin.changePolicy(QUEUE, source, PolicyChange.restoring(Policy.EMPTY.withLabels(labels)));
      savedAtNanos = System.nanoTime();
    }
  }

  /** The backup has no more parts. */
  void checkEnd() throws OtherBackupException {
    if (parts < partsToSkip) {
      clear();
      throw new OtherBackupException();
    }
  }

  void clear() {
    if (!admin.policy(QUEUE, source).own().equals(Policy.EMPTY)) {
      admin.deletePolicy(QUEUE, source);
    }
  }
}
