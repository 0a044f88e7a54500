package io.tidewater.log.store.entry;

import io.tidewater.protocol.wire.Codec;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a record's status keeps for the backups that had yet to read it when it changed. It means
 * nothing once their holds have ended, and goes with the next change.
 *
 * @param spared the numbers of later payloads and blocks that the job has let go of, and that stay
 *     until it no longer keeps this
 * @param isRemoved the record itself would have gone
 */
public record ForBackups(List<AtCut> atCuts, List<Long> spared, boolean isRemoved) {
  private static final Codec<Status> STATUSES = Codec.of(Status.class);

  /** The record's status at one cut. That is encoded, or empty for none. */
  @SuppressWarnings("ArrayRecordComponent") // It is compared by content.
  public record AtCut(long cut, byte[] encoded) {
    public static AtCut of(long cut, @Nullable Status status) {
      return new AtCut(cut, status == null ? new byte[0] : STATUSES.encode(status.keeping(null)));
    }

    @Nullable Status status() {
      return encoded.length == 0 ? null : STATUSES.decode(encoded);
    }

    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof AtCut that && cut == that.cut && Arrays.equals(encoded, that.encoded);
    }

    @Override
    public int hashCode() {
      return Long.hashCode(cut);
    }
  }

  /** Null if the record has not changed since that cut. */
  public @Nullable AtCut at(long cut) {
    for (AtCut each : atCuts) {
      if (each.cut == cut) {
        return each;
      }
    }
    return null;
  }

  /** About what it takes, and no less than when it is encoded. */
  int bytes() {
    int bytes = 16 + 10 * spared.size();
    for (AtCut each : atCuts) {
      bytes += 16 + each.encoded.length;
    }
    return bytes;
  }
}
