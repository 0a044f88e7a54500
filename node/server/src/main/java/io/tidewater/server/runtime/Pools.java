package io.tidewater.server.runtime;

import io.tidewater.platform.Background;
import io.tidewater.platform.ThreadTimes;
import java.io.IOException;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** {@link Background} on a few threads for each pool, which exist only while there is work. */
public final class Pools implements Background, AutoCloseable {
  private static final ThreadLocal<ThreadTimes> TIMES =
      ThreadLocal.withInitial(ThreadTimes::ofThisThread);

  private final Map<Pool, ThreadPoolExecutor> executors = new EnumMap<>(Pool.class);
  private final NodeLoop loop;
  private final BusyMeter busy;

  public Pools(Loops loops, int cores) {
    loop = loops.main();
    busy = loops.busy();
    add(Pool.WAL, 1);
    add(Pool.WAL_FILES, 1);
    add(Pool.LOOKUP, Math.clamp(cores / 2, 1, 2));
    // Readers mostly wait for the disk, so even one core has use for several.
    add(Pool.READ, Math.clamp(2L * cores, 4, 8));
    add(Pool.PROMPT_READ, Math.clamp(cores, 2, 4));
    add(Pool.MAINTENANCE, Math.clamp(cores, 2, 4));
  }

  private void add(Pool pool, int threads) {
    String name = pool.name().toLowerCase(Locale.ROOT) + "-";
    var executor =
        new ThreadPoolExecutor(
            threads,
            threads,
            1,
            TimeUnit.MINUTES,
            new LinkedBlockingQueue<>(),
            Thread.ofPlatform().daemon().name(name, 1).factory(),
            new ThreadPoolExecutor.DiscardPolicy());
    executor.allowCoreThreadTimeOut(true);
    executors.put(pool, executor);
  }

  @Override
  public <T> void run(Pool pool, Task<T> task, Consumer<T> done, Consumer<IOException> failed) {
    Objects.requireNonNull(executors.get(pool))
        .execute(() -> handBack(pool, attempt(task, done, failed)));
  }

  private void handBack(Pool pool, Runnable result) {
    switch (pool) {
      case WAL, WAL_FILES, LOOKUP -> loop.execute(result);
      case PROMPT_READ -> loop.executeWhenFree(result);
      case READ, MAINTENANCE -> loop.executeDraining(result);
    }
  }

  @Override
  public void later(Runnable action) {
    loop.executeDraining(action);
  }

  @Override
  public long beatNanos() {
    return loop.beatNanos();
  }

  @Override
  public long takeMeanRoundNanos() {
    return loop.takeMeanRoundNanos();
  }

  @Override
  public double takeBusyShare() {
    return busy.takeShare();
  }

  @Override
  public long waitedForCoreNanos() {
    return TIMES.get().read().waitedNanos();
  }

  @Override
  public boolean isGathering() {
    return loop.isGathering();
  }

  @Override
  public void flushWithin(long nanos) {
    loop.flushWithin(nanos);
  }

  /** Runs the task, and returns what the state-machine thread should do about it. */
  private static <T> Runnable attempt(
      Task<T> task, Consumer<T> done, Consumer<IOException> failed) {
    try {
      T result = task.run();
      return () -> done.accept(result);
    } catch (IOException e) {
      return () -> failed.accept(e);
    } catch (RuntimeException | Error e) {
      return () -> {
        throw e;
      };
    }
  }

  /** Drops waiting tasks and awaits running ones. An interrupt would close their files. */
  @Override
  public void close() {
    for (ThreadPoolExecutor executor : executors.values()) {
      executor.getQueue().clear();
      executor.shutdown();
    }
    executors.values().forEach(ThreadPoolExecutor::close);
  }
}
