package io.tidewater.client;

import io.tidewater.protocol.Policy;
import io.tidewater.protocol.PolicyChange;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * How far an unfinished restore has got, so that a merge can finish it without bringing back the
 * jobs that have run since. The cluster keeps that in the labels of a policy until the restore
 * ends. A place in a backup is known by the digest of all bytes before it. The shards note what
 * they have had of the parts after that place.
 */
final class RestoreProgress {
  private static final String QUEUE = PolicyChange.RESTORE_QUEUE;
  private static final long SAVE_EVERY_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** A shard keeps notes of only so many parts. */
  private static final int SAVE_EVERY_PARTS = 16;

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

  /** Random, so that a shard's notes of one restore mean nothing to the next. */
  private @Nullable String name;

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
    name = earlier.get("name");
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

  /** For the next part, which ends with this digest. */
  long nameOfPart(String digest) {
    String own = name;
    if (own == null) {
      own = Long.toString(new SecureRandom().nextLong());
      name = own;
      store(earlier);
    }
    return Long.parseLong(own) ^ HexFormat.fromHexDigitsToLong(digest, 0, 2 * Long.BYTES);
  }

  boolean isAtStart() {
    return parts == 0;
  }

  /** The cluster has, or has had, every job up to here. */
  void reached(String digest) {
    firstDigest = parts++ == 0 ? digest : firstDigest;
    lastDigest = digest;
    if (parts % SAVE_EVERY_PARTS == 0 || System.nanoTime() - savedAtNanos >= SAVE_EVERY_NANOS) {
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
      store(labels);
      savedAtNanos = System.nanoTime();
    }
  }

  private void store(Map<String, String> place) {
    Map<String, String> labels = new HashMap<>(place);
    labels.put("name", Objects.requireNonNull(name));
    admin.changePolicy(QUEUE, source, PolicyChange.restoring(Policy.EMPTY.withLabels(labels)));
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
