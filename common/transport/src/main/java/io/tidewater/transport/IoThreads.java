package io.tidewater.transport;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * A transport's threads. Its owner may keep the connections to the first few, and have the first
 * one do other work between its reads and its writes. Thread-safe.
 */
public final class IoThreads {
  /** Work that shares the first thread. */
  public interface Guest {
    /** Follows each round of reads. */
    void work();

    /** Asked before the thread blocks. Whatever makes it true later must call {@link #wake}. */
    boolean hasWork();
  }

  /** Where one connection belongs. It moves there when it next reads or writes. */
  record Place(IoThreads threads, int number) {
    /** With one thread more or less, only that thread's connections move. */
    EventLoop loop() {
      int inUse = threads.inUse;
      int count = threads.loops.size();
      int rest = number;
      while (rest % count >= inUse) {
        rest /= count--;
      }
      return threads.loops.get(rest % count);
    }
  }

  private final EventLoopGroup group;
  private final List<EventLoop> loops = new ArrayList<>();
  private final List<PacedIo> handlers = new ArrayList<>();
  private final AtomicInteger placed = new AtomicInteger();
  private volatile int inUse;

  IoThreads(String name, int count, IoHandlerFactory plain, Pace pace, boolean setsPace) {
    group =
        new MultiThreadIoEventLoopGroup(
            count,
            new DefaultThreadFactory(name, true),
            executor -> {
              var handler = new PacedIo(plain.newHandler(executor), pace, setsPace);
              handlers.add(handler);
              return handler;
            });
    group.forEach(loop -> loops.add((EventLoop) loop));
    inUse = count;
  }

  public int count() {
    return loops.size();
  }

  public void use(int threads) {
    inUse = threads;
  }

  /** How long this thread has worked in all, its guest included. */
  public long busyNanos(int thread) {
    return handlers.get(thread).busyNanos();
  }

  public EventLoop first() {
    return loops.get(0);
  }

  public void host(Guest guest) {
    handlers.get(0).host(guest);
  }

  public void wake() {
    handlers.get(0).wakeup();
  }

  EventLoopGroup group() {
    return group;
  }

  /** A place that is on this thread while all are in use. */
  Place placeOn(EventLoop loop) {
    int number = nextPlace().number();
    return new Place(this, number - number % count() + loops.indexOf(loop));
  }

  Place nextPlace() {
    return new Place(this, placed.getAndIncrement() & (Integer.MAX_VALUE >> 1));
  }
}
