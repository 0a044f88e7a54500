package io.tidewater.transport;

import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoRegistration;

/** An I/O thread's handler that lets events gather between its rounds, as its {@link Pace} says. */
final class PacedIo implements IoHandler {
  private final IoHandler handler;
  private final Pace pace;
  private final boolean setsPace;
  private long roundStartNanos;

  PacedIo(IoHandler handler, Pace pace, boolean setsPace) {
    this.handler = handler;
    this.pace = pace;
    this.setsPace = setsPace;
  }

  @Override
  public int run(IoHandlerContext context) {
    if (context.canBlock()) {
      pace.awaitNextRound(roundStartNanos);
    }
    roundStartNanos = System.nanoTime();
    int events = handler.run(context);
    if (setsPace) {
      pace.count(events, System.nanoTime());
    }
    return events;
  }

  @Override
  public void initialize() {
    handler.initialize();
  }

  @Override
  public void prepareToDestroy() {
    handler.prepareToDestroy();
  }

  @Override
  public void destroy() {
    handler.destroy();
  }

  @Override
  public IoRegistration register(IoHandle handle) throws Exception {
    return handler.register(handle);
  }

  @Override
  public void wakeup() {
    handler.wakeup();
  }

  @Override
  public boolean isCompatible(Class<? extends IoHandle> handleType) {
    return handler.isCompatible(handleType);
  }
}
