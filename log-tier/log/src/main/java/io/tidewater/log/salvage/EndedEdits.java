package io.tidewater.log.salvage;

import com.dynatrace.hash4j.hashing.Hashing;
import io.tidewater.protocol.Job;
import java.util.Objects;
import org.agrona.collections.Long2LongHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The edits whose ends an old log shows. It names only a job's newest, so with no index nothing
 * else tells that those before it had gone.
 */
final class EndedEdits {
  private final Long2LongHashMap lastByJob = new Long2LongHashMap(0);

  void add(RecordScan.Found edit) {
    for (long key : new long[] {keyOf(edit, edit.job().ownerMillis()), keyOf(edit, null)}) {
      lastByJob.put(key, Math.max(lastByJob.get(key), edit.sequence()));
    }
  }

  /** Among the edits of its job, or of its ID if it names no job. */
  boolean hasOneAfter(RecordScan.Found edit) {
    return edit.sequence() < lastByJob.get(keyOf(edit, edit.job().ownerMillis()));
  }

  private static long keyOf(RecordScan.Found edit, @Nullable Long ownerMillis) {
    Job job = edit.job();
    return Hashing.xxh3_64()
        .hashStream()
        .putString(job.queue())
        .putString(job.type())
        .putString(job.id())
        .putLong(Objects.requireNonNullElse(ownerMillis, -1L))
        .getAsLong();
  }
}
