package io.tidewater.log.lead;

import io.tidewater.protocol.Job;
import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.MadeId;
import io.tidewater.protocol.OrderedId;
import java.util.HexFormat;
import java.util.random.RandomGenerator;

/** Makes IDs that fall on this shard, and are too random for any job to have them. */
public record LocalIds(HashRange hashRange, RandomGenerator random) {
  /** For the copy of a job, which stays on the original's shard through any split. */
  public String newIn(String queue, Job original) {
    String key = OrderedId.keyOf(original.id());
    return key != null
        ? OrderedId.whole(key, newIn(queue))
        : MadeId.ofCopy(JobKey.hashOf(original.id()), random, hashRange::serves);
  }

  public String newIn(String queue) {
    HexFormat hex = HexFormat.of();
    String prefix = queue + ":" + hex.toHexDigits(random.nextLong());
    String id;
    do {
      id = prefix + hex.toHexDigits(random.nextLong());
    } while (!hashRange.serves(JobKey.hashOf(id)));
    return id;
  }
}
