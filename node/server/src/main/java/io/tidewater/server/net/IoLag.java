package io.tidewater.server.net;

import io.netty.channel.EventLoopGroup;
import io.tidewater.protocol.Clock;
import java.util.concurrent.atomic.AtomicInteger;

/** Times an empty task on each I/O thread, which a message from a peer would wait as long for. */
final class IoLag {
  private final EventLoopGroup threads;
  private final Clock clock;
  private final AtomicInteger unanswered = new AtomicInteger();
  private volatile long askedAtMillis;

  IoLag(EventLoopGroup threads, Clock clock) {
    this.threads = threads;
    this.clock = clock;
  }

  void probe() {
    if (unanswered.get() == 0) {
      askedAtMillis = clock.monotonicMillis();
      threads.forEach(thread -> {
        unanswered.incrementAndGet();
        thread.execute(unanswered::decrementAndGet);
      });
    }
  }

  long millis() {
    return unanswered.get() == 0 ? 0 : clock.monotonicMillis() - askedAtMillis;
  }
}
