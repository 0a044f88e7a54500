package io.tidewater.log.lead.admission;

import io.tidewater.log.lead.CurrentJob;
import io.tidewater.log.lead.Proposals;
import io.tidewater.log.store.StoreReads;
import io.tidewater.protocol.Job;
import io.tidewater.protocol.SqsMessage.Name;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The names of the messages that one request's SQS sends repeat. They are read before those sends
 * are decided, so that an answer is logged with its decision.
 */
final class RepeatedMessages {
  private static final int BYTES_PER_READ = 256 << 10;

  private final Map<Long, Name> byRecord = new HashMap<>();
  private final List<CurrentJob> wanted = new ArrayList<>();
  private long wantedBytes;

  /** Null if it has yet to be {@linkplain #read read}. */
  @Nullable Name nameOf(CurrentJob message) {
    Name name = byRecord.get(message.job().newestSequence());
    if (name == null && wantedBytes < BYTES_PER_READ && !wanted.contains(message)) {
      wanted.add(message);
      wantedBytes += message.length();
    }
    return name;
  }

  /** Reads some of those that were asked for, in the callback that found them. */
  void read(Proposals proposals, StoreReads reads, Runnable done) {
    List<CurrentJob> messages = List.copyOf(wanted);
    wanted.clear();
    wantedBytes = 0;
    CurrentJob.load(
        proposals,
        reads,
        messages,
        loaded -> {
          for (CurrentJob message : messages) {
            Job record = loaded.get(message.job().sequence());
            byRecord.put(
                message.job().newestSequence(), record == null ? Name.AS_SENT : Name.of(record));
          }
          done.run();
        });
  }
}
