package io.tidewater.relay;

import io.tidewater.protocol.Outcome;
import io.tidewater.protocol.message.RelayMessage;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** The outcomes that workers took to the shard, and on which one dispatcher has yet to rule. */
final class Referrals {
  private record Referral(Outcome outcome, Consumer<Outcome.Status> done, long atMillis) {}

  private final SequencedMap<Long, Referral> open = new LinkedHashMap<>();
  private long lastId;

  /** Returns the number that the ruling will bear. */
  long add(Outcome outcome, Consumer<Outcome.Status> done, long nowMillis) {
    open.put(++lastId, new Referral(outcome, done, nowMillis));
    return lastId;
  }

  void forEach(BiConsumer<Long, Outcome> action) {
    open.forEach((id, referral) -> action.accept(id, referral.outcome()));
  }

  void ruled(long id, Outcome.Status status) {
    Referral referral = open.remove(id);
    if (referral != null) {
      referral.done().accept(status);
    }
  }

  /** A referral or its ruling may be lost, and the worker will ask again. */
  void giveUpOverdue(long nowMillis) {
    while (!open.isEmpty()
        && nowMillis - open.firstEntry().getValue().atMillis() > RelayMessage.SILENCE_MILLIS) {
      open.pollFirstEntry().getValue().done().accept(Outcome.Status.UNKNOWN);
    }
  }

  /** The dispatcher is written off, so the shard will hear no more of its leases. */
  void disownAll() {
    while (!open.isEmpty()) {
      open.pollFirstEntry().getValue().done().accept(Outcome.Status.ELSEWHERE);
    }
  }
}
