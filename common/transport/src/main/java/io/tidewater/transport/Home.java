package io.tidewater.transport;

import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** The I/O thread of one connection. It can change, and the connection's tasks then follow it. */
@SuppressWarnings("FutureReturnValueIgnored") // Nobody waits for these tasks.
final class Home {
  private volatile EventLoop loop;
  private volatile boolean moving;

  Home(EventLoop loop) {
    this.loop = loop;
  }

  boolean is(EventLoop thread) {
    return loop.equals(thread);
  }

  boolean isCurrent() {
    return loop.inEventLoop() && !moving;
  }

  void execute(Runnable task) {
    loop.execute(() -> runOrFollow(task));
  }

  /** Does nothing once the thread is shutting down. */
  void schedule(Runnable task, long nanos) {
    if (!loop.isShuttingDown()) {
      loop.schedule(() -> runOrFollow(task), nanos, TimeUnit.NANOSECONDS);
    }
  }

  /** Only from the current thread. */
  void move(Channel channel, EventLoop target, Consumer<Throwable> failed) {
    if (target.equals(loop)) {
      return;
    }
    moving = true;
    channel
        .deregister()
        .addListener(left -> {
          loop = target;
          target
              .register(channel)
              .addListener(registered -> {
                moving = false;
                channel.flush();
                if (!registered.isSuccess()) {
                  failed.accept(registered.cause());
                }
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
