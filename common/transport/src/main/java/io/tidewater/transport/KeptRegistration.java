package io.tidewater.transport;

import io.netty.channel.IoOps;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollIoOps;

/**
 * Keeps a socket in epoll's set while it awaits no event, as after its peer has half-closed. Netty
 * 4.2.21 takes such a socket out and never puts it back, so its next write that must wait fails.
 */
record KeptRegistration(IoRegistration inner) implements IoRegistration {
  @Override
  public long submit(IoOps ops) {
    // Hang-ups and errors are always reported. Edge-triggered, each wakes the thread only once.
    boolean awaitsNothing = ops instanceof EpollIoOps && ops.equals(EpollIoOps.NONE);
    return inner.submit(awaitsNothing ? EpollIoOps.EPOLLET : ops);
  }

  @Override
  @SuppressWarnings("TypeParameterUnusedInFormals") // Netty's signature.
  public <T> T attachment() {
    return inner.attachment();
  }

  @Override
  public boolean isValid() {
    return inner.isValid();
  }

  @Override
  public boolean cancel() {
    return inner.cancel();
  }
}
