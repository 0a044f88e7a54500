package io.tidewater.gateway.http;

import io.netty.channel.Channel;
import io.tidewater.transport.Visitor;

/** The event loop of one connection, which follows the {@link LoopsInUse}. */
final class Seat {
  private final LoopsInUse loops;
  private final Channel channel;
  private final Visitor visitor = new Visitor();
  private boolean hadRequest;
  private int takenAmong;
  private boolean moving;

  Seat(LoopsInUse loops, Channel channel) {
    this.loops = loops;
    this.channel = channel;
    takenAmong = loops.count();
  }

  /** Meanwhile no request may begin, as its loop's client keeps it in order with the next. */
  boolean isMoving() {
    return moving;
  }

  /** Only between requests. Reading stops, and a close during the move fires no event. */
  void moveIfDue(Runnable moved, Runnable closed) {
    if (takenAmong == loops.count()) {
      return;
    }
    takenAmong = loops.count();
    moving = true;
    channel.config().setAutoRead(false);
    Runnable arrive =
        () -> {
          moving = false;
          (channel.isOpen() ? moved : closed).run();
        };
    channel
        .deregister()
        .addListener(_ -> {
          if (channel.isOpen()) {
            loops.group().register(channel).addListener(_ -> arrive.run());
          } else {
            arrive.run();
          }
        });
  }

  /**
   * Counts a request towards its loop's beat. A connection's first does not count, because
   * accepting it and each step of a handshake would wait for a beat too.
   */
  void heardRequest() {
    if (hadRequest) {
      loops.paceOf(channel.eventLoop()).heard(visitor, null);
    }
    hadRequest = true;
  }

  /** For any thread. */
  void execute(Runnable task) {
    channel
        .eventLoop()
        .execute(() -> {
          if (channel.eventLoop().inEventLoop()) {
            task.run();
          } else {
            execute(task);
          }
        });
  }
}
