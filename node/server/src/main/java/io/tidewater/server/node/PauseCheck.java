package io.tidewater.server.node;

import io.tidewater.control.TimeMessage;
import io.tidewater.platform.Platform;
import io.tidewater.protocol.message.RelayMessage;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Admits a new poll or subscription once peers have shown that this machine was not paused with its
 * clocks. After such a pause its start leases only seem to last, and a newcomer could not tell. A
 * worker that was subscribed already can, by its own clock.
 */
final class PauseCheck {
  private record Newcomer(long question, long sinceMillis, Runnable admission) {}

  private final Platform platform;
  private final Queue<Newcomer> newcomers = new ArrayDeque<>();
  private long wanted;
  private long asked;
  private long askedAtMillis;
  private long answered;

  PauseCheck(Platform platform) {
    this.platform = platform;
  }

  void admitLater(Runnable admission) {
    wanted = asked + 1;
    newcomers.add(new Newcomer(wanted, platform.clock().monotonicMillis(), admission));
  }

  void receive(TimeMessage.Confirmed answer) {
    answered = Math.max(answered, answer.number());
  }

  void flush() {
    if (newcomers.isEmpty()) {
      return;
    }
    // Without an answer it is enough to outwait every start lease from before the request.
    long outwaitedMillis = platform.clock().monotonicMillis() - RelayMessage.START_LEASE_MILLIS;
    while (!newcomers.isEmpty()
        && (newcomers.element().question() <= answered
            || newcomers.element().sinceMillis() < outwaitedMillis)) {
      newcomers.remove().admission().run();
    }
    if (asked < wanted && (asked == answered || askedAtMillis < outwaitedMillis)) {
      askedAtMillis = platform.clock().monotonicMillis();
      platform.network().send(platform.self(), new TimeMessage.Confirm(++asked));
    }
  }

  boolean isAtRest() {
    return newcomers.isEmpty();
  }
}
