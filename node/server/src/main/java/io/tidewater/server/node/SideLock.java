package io.tidewater.server.node;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;

/**
 * Guards a {@link Side} that another thread also calls. That thread can leave its call behind and
 * go on, so a long round of the side does not become a long round of its own.
 */
final class SideLock {
  private final ReentrantLock lock = new ReentrantLock();
  private final Queue<Runnable> left = new ConcurrentLinkedQueue<>();

  /** Waits for the lock. The calls that were left come first. */
  <T> T get(Supplier<T> call) {
    lock.lock();
    try {
      runLeft();
      return call.get();
    } finally {
      lock.unlock();
    }
  }

  /** Like {@link #get}. */
  void run(Runnable call) {
    lock.lock();
    try {
      runLeft();
      call.run();
    } finally {
      lock.unlock();
    }
  }

  /** The call comes before all that take the lock later. */
  void leave(Runnable call) {
    left.add(call);
  }

  /** Makes the call now if the side is between two steps, and otherwise {@link #leave}s it. */
  void runOrLeave(Runnable call) {
    leave(call);
    if (lock.tryLock()) {
      try {
        runLeft();
      } finally {
        lock.unlock();
      }
    }
  }

  private void runLeft() {
    // A call from within a step must not start others in the middle of it.
    while (lock.getHoldCount() == 1 && !left.isEmpty()) {
      left.remove().run();
    }
  }
}
