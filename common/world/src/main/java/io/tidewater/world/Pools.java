package io.tidewater.world;

import io.tidewater.platform.Background;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/** One life's background work. A task runs in one instant, between two random waits. */
final class Pools implements Background {
  private static final long TURN_NANOS = 100_000;

  private final World world;
  private final Drive drive;
  private final Beat beat;
  private final Processor processor;
  private final Consumer<Runnable> offThread;
  private final Consumer<Runnable> onThread;
  private final ArrayDeque<Work<?>> walQueue = new ArrayDeque<>();
  private final Set<Work<?>> started = new LinkedHashSet<>();

  Pools(
      World world,
      Drive drive,
      Beat beat,
      Processor processor,
      Consumer<Runnable> offThread,
      Consumer<Runnable> onThread) {
    this.world = world;
    this.drive = drive;
    this.beat = beat;
    this.processor = processor;
    this.offThread = offThread;
    this.onThread = onThread;
  }

  @Override
  public <T> void run(Pool pool, Task<T> task, Consumer<T> done, Consumer<IOException> failed) {
    Work<T> work = new Work<>(pool, task, done, failed);
    if (pool == Pool.WAL) {
      walQueue.add(work);
    }
    if (pool != Pool.WAL || walQueue.size() == 1) {
      work.start();
    }
  }

  @Override
  public double takeBusyShare() {
    return processor.takeBusyShare();
  }

  @Override
  public void later(Runnable action) {
    world.afterNanos(world.latencyNanos(TURN_NANOS), () -> onThread.accept(action));
  }

  @Override
  public long beatNanos() {
    return beat.nanos();
  }

  @Override
  public boolean isGathering() {
    return beat.isGathering();
  }

  @Override
  public void flushWithin(long nanos) {
    beat.flushWithin(nanos);
  }

  /** The process is dying: each task that was under way may get through some of its changes. */
  void abandon(boolean partlyRun) {
    for (Work<?> work : partlyRun ? List.copyOf(started) : List.<Work<?>>of()) {
      drive.armCrash(1 + world.random().nextInt(world.chance(0.5) ? 3 : 10), false);
      try {
        work.task.run();
      } catch (Drive.Crash | IOException cutShort) {
        world.count("crash inside a disk task");
      } catch (UncheckedIOException e) {
        world.trace("a dying task fails: " + e);
      } finally {
        drive.disarmCrash();
      }
    }
    started.clear();
  }

  private final class Work<T> {
    private final Pool pool;
    private final Task<T> task;
    private final Consumer<T> done;
    private final Consumer<IOException> failed;

    Work(Pool pool, Task<T> task, Consumer<T> done, Consumer<IOException> failed) {
      this.pool = pool;
      this.task = task;
      this.done = done;
      this.failed = failed;
    }

    void start() {
      started.add(this);
      long queued =
          switch (pool) {
            case READ -> drive.readQueueNanos;
            case MAINTENANCE -> drive.maintenanceQueueNanos;
            case WAL, WAL_FILES, LOOKUP, PROMPT_READ -> 0;
          };
      world.afterNanos(queued + waitNanos(), () -> offThread.accept(this::run));
    }

    private void run() {
      started.remove(this);
      try {
        T result = task.run();
        finish(() -> done.accept(result));
      } catch (IOException e) {
        finish(() -> failed.accept(e));
      }
    }

    private void finish(Runnable callback) {
      world.afterNanos(
          waitNanos(),
          () -> {
            if (pool == Pool.WAL) {
              walQueue.remove();
              if (!walQueue.isEmpty()) {
                walQueue.element().start();
              }
            }
            onThread.accept(callback);
          });
    }

    private long waitNanos() {
      long half = drive.latencyNanos() / 2;
      return world.latencyNanos(
          switch (pool) {
            case WAL -> half;
            case WAL_FILES, MAINTENANCE -> 4 * half;
            case LOOKUP, READ, PROMPT_READ -> half + drive.readDelayNanos;
          });
    }
  }
}
