package io.tidewater.transport;

import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoRegistration;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** An I/O thread's handler that lets events gather between its rounds, as its {@link Pace} says. */
final class PacedIo implements IoHandler {
  private final IoHandler handler;
  private final Pace pace;
  private final boolean setsPace;
  private final Round round = new Round();
  private volatile IoThreads.@Nullable Guest guest;
  private volatile long busyNanos;
  private long roundStartNanos;
  private long readUntilNanos;

  PacedIo(IoHandler handler, Pace pace, boolean setsPace) {
    this.handler = handler;
    this.pace = pace;
    this.setsPace = setsPace;
  }

  void host(IoThreads.Guest newGuest) {
    guest = newGuest;
  }

  long busyNanos() {
    return busyNanos;
  }

  @Override
  @SuppressWarnings("NonAtomicVolatileUpdate") // There is one writer.
  public int run(IoHandlerContext context) {
    long pausedAtNanos = System.nanoTime();
    // The time since the last round's reads went to the guest and to the writes.
    busyNanos += roundStartNanos == 0 ? 0 : round.readNanos + pausedAtNanos - readUntilNanos;
    if (context.canBlock()) {
      pace.awaitNextRound(roundStartNanos);
    }
    roundStartNanos = System.nanoTime();
    round.context = context;
    round.readNanos = 0;
    int events = handler.run(round);
    readUntilNanos = System.nanoTime();
    if (setsPace) {
      pace.count(events, readUntilNanos);
    }
    IoThreads.Guest present = guest;
    if (present != null) {
      present.work();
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
    return new KeptRegistration(handler.register(handle));
  }

  @Override
  public void wakeup() {
    handler.wakeup();
  }

  @Override
  public boolean isCompatible(Class<? extends IoHandle> handleType) {
    return handler.isCompatible(handleType);
  }

  /** Keeps the thread awake for its guest, and hears how long the reads took. */
  private final class Round implements IoHandlerContext {
    private @Nullable IoHandlerContext context;
    private long readNanos;

    @Override
    public boolean canBlock() {
      IoThreads.Guest present = guest;
      return Objects.requireNonNull(context).canBlock() && (present == null || !present.hasWork());
    }

    @Override
    public long delayNanos(long nowNanos) {
      return Objects.requireNonNull(context).delayNanos(nowNanos);
    }

    @Override
    public long deadlineNanos() {
      return Objects.requireNonNull(context).deadlineNanos();
    }

    @Override
    public boolean shouldReportActiveIoTime() {
      return true;
    }

    @Override
    public void reportActiveIoTime(long nanos) {
      readNanos += nanos;
    }
  }
}
