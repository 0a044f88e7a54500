package io.tidewater.client.core;

import io.tidewater.protocol.CutMark;
import io.tidewater.protocol.Hashes;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Function;

/**
 * One moment of a whole cluster, as of which its shards keep their records for a backup.
 *
 * @param shards in the order of their hashes, all of which they cover
 * @param voided how many cuts had to be given up before this one
 */
public record Cut(long name, List<Shard> shards, int voided) {
  /** One shard as it was then. */
  public record Shard(Hashes hashes, CutMark mark) {}

  /** Nothing within the cut has a later time. */
  public long atMillis() {
    return shards.stream().mapToLong(shard -> shard.mark.atMillis()).max().orElseThrow();
  }

  public long orderSequenceBelow() {
    return shards.stream().mapToLong(shard -> shard.mark.orderSequenceBelow()).max().orElseThrow();
  }

  /** Where a {@link Sweep} of its records begins, given one of the cursors of a mark. */
  public String cursor(Function<CutMark, byte[]> ofShard) {
    TreeMap<Long, byte[]> cursors = new TreeMap<>();
    shards.forEach(shard -> cursors.put(shard.hashes.first(), ofShard.apply(shard.mark)));
    return Sweep.cursorOf(cursors);
  }
}
