package io.tidewater.transport;

import io.netty.channel.IoEvent;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollIoEvent;
import io.netty.channel.epoll.EpollIoHandle;
import io.netty.channel.epoll.EpollIoOps;
import io.netty.channel.unix.FileDescriptor;
import io.netty.channel.unix.Socket;
import org.jspecify.annotations.Nullable;

/**
 * Takes a plain socket's reads round Netty's channel and pipeline, each object of which is a cache
 * miss. Whatever else happens to the socket still goes to the channel.
 */
@SuppressWarnings("try") // Netty's close may throw anything.
final class StraightReads implements EpollIoHandle {
  private final EpollIoHandle channel;
  private final FileDescriptor socket;
  private @Nullable Inbound reader;

  StraightReads(EpollIoHandle channel) {
    this.channel = channel;
    socket = channel.fd();
  }

  void leadTo(Inbound inbound) {
    reader = inbound;
  }

  @Override
  public void handle(IoRegistration registration, IoEvent event) {
    boolean isOnlyData = ((EpollIoEvent) event).ops().value() == EpollIoOps.EPOLLIN.value();
    if (reader == null || !isOnlyData || !reader.readFrom((Socket) socket)) {
      channel.handle(registration, event);
    }
  }

  @Override
  public FileDescriptor fd() {
    return socket;
  }

  @Override
  public void registered() {
    channel.registered();
  }

  @Override
  public void unregistered() {
    channel.unregistered();
  }

  @Override
  public void close() throws Exception {
    channel.close();
  }
}
