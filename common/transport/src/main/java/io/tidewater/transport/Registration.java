package io.tidewater.transport;

import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoOps;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollIoHandle;
import io.netty.channel.epoll.EpollIoOps;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A socket's place in its thread's one or two sets. */
final class Registration implements IoRegistration {
  private final IoHandle handle;
  private final IoRegistration first;
  private final Consumer<Boolean> cancelled;
  private @Nullable IoRegistration second;
  private @Nullable IoOps awaited;

  /** {@code cancelled} is told whether it was in two. */
  Registration(IoHandle handle, IoHandler set, Consumer<Boolean> cancelled) throws Exception {
    this.handle = handle instanceof EpollIoHandle epoll ? new StraightReads(epoll) : handle;
    this.cancelled = cancelled;
    first = set.register(this.handle);
  }

  void readStraightTo(Inbound inbound) {
    ((StraightReads) handle).leadTo(inbound);
  }

  void alsoIn(IoHandler set) throws Exception {
    if (second == null) {
      second = set.register(handle);
      if (awaited != null) {
        second.submit(awaited);
      }
    }
  }

  /**
   * Netty 4.2.21 takes a socket that awaits no event out of epoll's set, as after its peer has
   * half-closed, and never puts it back. Its next write that must wait would then fail.
   */
  @Override
  public long submit(IoOps ops) {
    // Hang-ups and errors are always reported. Edge-triggered, each wakes the thread only once.
    awaited = ops instanceof EpollIoOps && ops.equals(EpollIoOps.NONE) ? EpollIoOps.EPOLLET : ops;
    if (second != null) {
      second.submit(awaited);
    }
    return first.submit(awaited);
  }

  @Override
  @SuppressWarnings("TypeParameterUnusedInFormals") // Netty's signature.
  public <T> T attachment() {
    return first.attachment();
  }

  @Override
  public boolean isValid() {
    return first.isValid();
  }

  @Override
  public boolean cancel() {
    cancelled.accept(second != null);
    if (second != null) {
      second.cancel();
    }
    return first.cancel();
  }
}
