package io.tidewater.log.mirror;

import io.tidewater.log.store.ShardStore;
import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.wire.Codec;
import io.tidewater.protocol.wire.Extension;
import org.jspecify.annotations.Nullable;

/**
 * What a standby's shard wants of the primary's.
 *
 * @param lastHash where its own range ends
 * @param savedIndex that of the latest snapshot in its log
 * @param recordBytes how much it takes in new records
 * @param deltaBytes and in a {@link Delta}
 * @param savedAtMillis the time of that snapshot
 * @param damaged the numbers of some records that it needs again; null for none
 */
@SuppressWarnings("ArrayRecordComponent") // It is never compared.
public record Ask(
    Cursor cursor,
    long lastHash,
    long savedIndex,
    int recordBytes,
    int deltaBytes,
    @Extension(value = 7003, advisory = true) @Nullable Long savedAtMillis,
    @Extension(value = 7104, advisory = true) long @Nullable [] damaged) {
  public static final Codec<Ask> CODEC = Codec.of(Ask.class);
  public static final int DAMAGED_MAX = 512;

  /** Why a pull is refused whose only fault is its range. */
  public static final String MUST_SPLIT = "it is to split as the primary's shard has";

  /** With records of finished jobs and a delta, it fits a frame. */
  private static final int RECORD_BYTES_MAX = 32 << 20;

  Ask withoutExtensions() {
    return new Ask(cursor, lastHash, savedIndex, recordBytes, deltaBytes, null, null);
  }

  /** For one shard's page, so that those of all the shards that a node leads fit its memory. */
  public static int recordBytesMax(ShardStore store, ClusterMap map) {
    int shardsLed = Math.ceilDiv(map.shards().size(), Math.max(1, map.members().size()));
    return Math.min(RECORD_BYTES_MAX, store.storage().fileBytesMax() / Math.max(1, shardsLed));
  }
}
