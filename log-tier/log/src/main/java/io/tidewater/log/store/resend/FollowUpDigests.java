package io.tidewater.log.store.resend;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidewater.log.store.entry.Note.FollowedUp;
import io.tidewater.log.store.entry.ShardTable;
import io.tidewater.protocol.NewJob;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32C;
import org.agrona.collections.Long2LongHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Which follow-ups each lease has lately made, so that only a true repeat is told their IDs. It has
 * two generations, and drops the older when the newer is full or old.
 */
public final class FollowUpDigests implements ShardTable<FollowedUp> {
  private static final long NONE = Long.MIN_VALUE;
  private static final int NUMBERS_PER_ROW = 256;

  private final int generationMax;
  private Long2LongHashMap older = new Long2LongHashMap(NONE);
  private Long2LongHashMap newer = new Long2LongHashMap(NONE);
  private long newerSinceMillis;

  public FollowUpDigests(int generationMax) {
    this.generationMax = generationMax;
  }

  /** Of all that decides which jobs they are, and their handles. */
  public static int of(List<NewJob> jobs) {
    var digest = new CRC32C();
    for (NewJob job : jobs) {
      int parts = job.awaits() == null ? 0 : job.awaits().parts();
      String head = job.queue() + "\0" + job.type() + "\0" + parts + "\0" + job.payload().length;
      digest.update(head.getBytes(UTF_8));
      digest.update(job.payload());
    }
    return (int) digest.getValue();
  }

  public static FollowedUp rowOf(long leaseId, List<NewJob> jobs) {
    return new FollowedUp(new long[] {leaseId, of(jobs)});
  }

  /** Null if the lease has made none, or not lately. */
  public @Nullable Integer digestOf(long leaseId) {
    long digest = newer.getOrDefault(leaseId, older.get(leaseId));
    return digest == NONE ? null : (int) digest;
  }

  @Override
  public void apply(FollowedUp row, long nowMillis) {
    long[] numbers = row.leasesAndDigests();
    for (int i = 0; i + 1 < numbers.length; i += 2) {
      if (newer.size() >= generationMax) {
        beginGeneration(nowMillis);
      }
      if (newer.isEmpty()) {
        newerSinceMillis = nowMillis;
      }
      newer.put(numbers[i], numbers[i + 1]);
    }
  }

  @Override
  public void forgetOld(long nowMillis) {
    if (nowMillis - newerSinceMillis > RecentOutcomes.KEEP_MILLIS) {
      beginGeneration(nowMillis);
    }
  }

  private void beginGeneration(long nowMillis) {
    older = newer;
    newer = new Long2LongHashMap(NONE);
    newerSinceMillis = nowMillis;
  }

  @Override
  public List<FollowedUp> rows() {
    long[] all = new long[2 * (older.size() + newer.size())];
    int[] count = {0};
    for (Long2LongHashMap generation : List.of(older, newer)) {
      generation.forEachLong((lease, digest) -> {
        all[count[0]++] = lease;
        all[count[0]++] = digest;
      });
    }
    List<FollowedUp> rows = new ArrayList<>();
    for (int from = 0; from < all.length; from += NUMBERS_PER_ROW) {
      int to = Math.min(all.length, from + NUMBERS_PER_ROW);
      rows.add(new FollowedUp(Arrays.copyOfRange(all, from, to)));
    }
    return rows;
  }
}
