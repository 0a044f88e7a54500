package io.tidewater.transport;

import io.netty.channel.Channel;
import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoRegistration;
import io.netty.util.concurrent.FastThreadLocal;
import io.netty.util.concurrent.ThreadAwareExecutor;
import io.netty.util.concurrent.Ticker;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * What an I/O thread waits for. It has one set of all its sockets, and on a node a second with only
 * the peers'. Between beats it waits on the second, so no client can wake it.
 */
final class Rounds implements IoHandler {
  /** Java's own selector rounds to the nearest millisecond, and would spin for the rest. */
  private static final long ROUNDING_NANOS = Transport.EPOLL ? 0 : 500_000;

  private static final long WAIT_NANOS_MAX = 1_000_000_000;

  /** Set while a thread's guest works. */
  private static final FastThreadLocal<@Nullable Rounds> WORKING = new FastThreadLocal<>();

  private final IoHandler all;
  private final @Nullable IoHandler peers;
  private final Pace pace;
  private final Wait wait = new Wait();
  private final Map<Object, Registration> registrations = new HashMap<>();
  private final List<Rounds> toWake = new ArrayList<>();
  private volatile IoThread.@Nullable Guest guest;
  private volatile Runnable beatListener = () -> {};
  private volatile @Nullable IoHandler waitingOn;
  private long nextBeatNanos = System.nanoTime();
  private boolean peerHasLeft;

  private Rounds(IoHandler all, @Nullable IoHandler peers, Pace pace) {
    this.all = all;
    this.peers = peers;
    this.pace = pace;
  }

  static Rounds ofNode(ThreadAwareExecutor thread, Pace pace) {
    return new Rounds(Transport.SETS.newHandler(thread), Transport.SETS.newHandler(thread), pace);
  }

  /** Here tasks wait for the beat too, so that their callers need not wake the thread. */
  static Rounds ofClient(ThreadAwareExecutor thread, Pace pace) {
    return new Rounds(Transport.SETS.newHandler(thread), null, pace);
  }

  Pace pace() {
    return pace;
  }

  void host(IoThread.@Nullable Guest newGuest) {
    guest = newGuest;
  }

  void onBeat(Runnable listener) {
    beatListener = listener;
  }

  /** Makes a registered channel a peer's. */
  void hasten(Channel channel) throws Exception {
    Registration registration = registrations.get(channel.unsafe());
    if (peers != null && registration != null) {
      registration.alsoIn(peers);
    }
  }

  /** Only for a registered epoll channel that carries frames as they are, without TLS. */
  void readStraight(Channel channel, Inbound inbound) {
    Registration registration = registrations.get(channel.unsafe());
    if (registration != null) {
      registration.readStraightTo(inbound);
    }
  }

  /** Netty would end the thread in silence, and leave its sockets and its guest unserved. */
  @Override
  public int run(IoHandlerContext tasks) {
    try {
      return round(tasks);
    } catch (RuntimeException | Error e) {
      WORKING.set(null);
      Uncaught.report(e);
      LockSupport.parkNanos(WAIT_NANOS_MAX);
      return 0;
    }
  }

  private int round(IoHandlerContext tasks) {
    wait.tasks = tasks;
    int events = 0;
    long earlyNanos = nextBeatNanos - System.nanoTime();
    if (peers == null) {
      if (earlyNanos > 0 && tasks.canBlock()) {
        LockSupport.parkNanos(earlyNanos);
      }
      events = readAll(WAIT_NANOS_MAX);
    } else {
      // Java's own selector lets go of a closed socket only when it is next asked.
      if (earlyNanos > 0 || peerHasLeft) {
        peerHasLeft = false;
        events = read(peers, earlyNanos);
      }
      if (earlyNanos <= 0 || nextBeatNanos - System.nanoTime() <= 0) {
        events += readAll(events > 0 || pace.beatNanos() > 0 ? 0 : WAIT_NANOS_MAX);
      }
    }
    IoThread.Guest present = guest;
    if (present != null) {
      work(present);
    }
    return events;
  }

  /** A thread that was woken for the first message would sleep again before the last. */
  private void work(IoThread.Guest present) {
    WORKING.set(this);
    present.work();
    WORKING.set(null);
    toWake.forEach(Rounds::wakeup);
    toWake.clear();
  }

  private int readAll(long waitNanos) {
    boolean wasBeat = pace.beatNanos() > 0;
    long startNanos = System.nanoTime();
    if (wasBeat) {
      pace.cameLate(Math.max(0, startNanos - nextBeatNanos - 2 * ROUNDING_NANOS));
    }
    int events = read(all, waitNanos);
    nextBeatNanos = pace.nextBeat(startNanos, events, System.nanoTime());
    if (wasBeat) {
      beatListener.run();
    }
    return events;
  }

  private int read(IoHandler sockets, long waitNanos) {
    IoThread.Guest present = guest;
    long nowNanos = System.nanoTime();
    wait.nanos = present == null ? waitNanos : Math.min(waitNanos, present.dueNanos() - nowNanos);
    wait.fromNanos = nowNanos;
    waitingOn = sockets;
    int events = sockets.run(wait);
    waitingOn = null;
    return events;
  }

  @Override
  public void wakeup() {
    IoHandler sockets = waitingOn;
    if (sockets == null) {
      return;
    }
    Rounds caller = WORKING.getIfExists();
    if (caller == null) {
      sockets.wakeup();
    } else if (!caller.toWake.contains(this)) {
      caller.toWake.add(this);
    }
  }

  @Override
  public IoRegistration register(IoHandle handle) throws Exception {
    var registration =
        new Registration(
            handle,
            all,
            wasPeer -> {
              registrations.remove(handle);
              peerHasLeft |= wasPeer;
            });
    registrations.put(handle, registration);
    return registration;
  }

  @Override
  public boolean isCompatible(Class<? extends IoHandle> handleType) {
    return all.isCompatible(handleType);
  }

  @Override
  public void initialize() {
    all.initialize();
    if (peers != null) {
      peers.initialize();
    }
  }

  @Override
  public void prepareToDestroy() {
    all.prepareToDestroy();
  }

  @Override
  public void destroy() {
    all.destroy();
    if (peers != null) {
      peers.destroy();
    }
  }

  /** Ends a wait for the thread's tasks, for its guest or for the beat, whichever comes first. */
  private final class Wait implements IoHandlerContext {
    private @Nullable IoHandlerContext tasks;
    private long fromNanos;
    private long nanos;

    @Override
    public boolean canBlock() {
      IoThread.Guest present = guest;
      return nanos > 0
          && Objects.requireNonNull(tasks).canBlock()
          && (present == null || !present.hasWork());
    }

    @Override
    public long delayNanos(long nowNanos) {
      long own = Math.max(0, fromNanos + nanos - nowNanos) + ROUNDING_NANOS;
      return Math.min(own, Objects.requireNonNull(tasks).delayNanos(nowNanos));
    }

    @Override
    public long deadlineNanos() {
      return fromNanos + delayNanos(fromNanos) - Ticker.systemTicker().initialNanoTime();
    }
  }
}
