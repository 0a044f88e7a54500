package io.tidewater.transport;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.util.function.IntSupplier;

/**
 * Stops a listening socket from accepting while too many of its sockets are open. One that is being
 * refused holds a descriptor too, and a crowd of those would leave the node none for its files.
 */
final class AcceptGate extends ChannelInboundHandlerAdapter {
  private final IntSupplier connectionsMax;
  private long sockets;

  AcceptGate(IntSupplier connectionsMax) {
    this.connectionsMax = connectionsMax;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object accepted) {
    count(context, 1);
    ((Channel) accepted)
        .closeFuture()
        .addListener(closed -> {
          if (context.channel().isOpen()) {
            context.executor().execute(() -> count(context, -1));
          }
        });
    context.fireChannelRead(accepted);
  }

  private void count(ChannelHandlerContext context, int change) {
    sockets += change;
    long most = connectionsMax.getAsInt();
    context.channel().config().setAutoRead(sockets < most + Math.max(16, most / 16));
  }
}
