package io.tidewater.transport;

import io.netty.channel.Channel;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The I/O thread of one connection. It can change, and the connection's tasks then follow it. */
@SuppressWarnings("FutureReturnValueIgnored") // Nobody waits for these tasks.
final class Home {
  private volatile IoThread thread;
  private volatile boolean moving;

  Home(IoThread thread) {
    this.thread = thread;
  }

  IoThread thread() {
    return thread;
  }

  boolean isCurrent() {
    return thread.loop().inEventLoop() && !moving;
  }

  void execute(Runnable task) {
    thread.loop().execute(() -> runOrFollow(task));
  }

  /** Does nothing once the thread is shutting down. */
  void schedule(Runnable task, long nanos) {
    if (!thread.loop().isShuttingDown()) {
      thread.loop().schedule(() -> runOrFollow(task), nanos, TimeUnit.NANOSECONDS);
    }
  }

  /** Only from the current thread. {@code moved} is given the cause if it failed. */
  void move(Channel channel, IoThread target, Consumer<@Nullable Throwable> moved) {
    if (target.equals(thread)) {
      moved.accept(null);
      return;
    }
    moving = true;
    channel
        .deregister()
        .addListener(left -> {
          thread = target;
          target
              .loop()
              .register(channel)
              .addListener(registered -> {
                moving = false;
                channel.flush();
                moved.accept(registered.cause());
              });
        });
  }

  private void runOrFollow(Runnable task) {
    if (isCurrent()) {
      task.run();
    } else {
      execute(task);
    }
  }
}
