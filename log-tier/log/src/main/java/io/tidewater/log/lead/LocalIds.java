package io.tidewater.log.lead;

import io.tidewater.protocol.Job;
import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.OrderedId;
import java.util.HexFormat;
import java.util.random.RandomGenerator;

/** Makes IDs that fall on this shard, and are too random for any job to have them. */
record LocalIds(HashRange hashRange, RandomGenerator random) {
  /** For the copy of a job, which keeps its order key and so its shard. */
  String newIn(String queue, Job original) {
    return OrderedId.whole(OrderedId.keyOf(original.id()), newIn(queue));
  }

  String newIn(String queue) {
    HexFormat hex = HexFormat.of();
    String prefix = queue + ":" + hex.toHexDigits(random.nextLong());
    String id;
    do {
      id = prefix + hex.toHexDigits(random.nextLong());
    } while (!hashRange.serves(JobKey.hashOf(id)));
    return id;
  }
}
