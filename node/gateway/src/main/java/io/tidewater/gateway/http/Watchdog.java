package io.tidewater.gateway.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOutboundBuffer;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Notices a peer that is too slow. It sits before the decoder, so it sees a request's first byte.
 * Time that the server itself makes a peer wait never counts against it.
 */
final class Watchdog extends ChannelInboundHandlerAdapter {
  /** What the connection is waiting for. */
  enum Phase {
    REQUEST,
    HEAD,
    BODY,
    SERVER,
    READER
  }

  private final Channel channel;
  private final HttpLimits limits;
  private final Consumer<Phase> onTimeout;
  private Phase phase = Phase.HEAD;
  private long sinceNanos = System.nanoTime();
  private long progress;
  private @Nullable Future<?> timer;

  Watchdog(Channel channel, HttpLimits limits, Consumer<Phase> onTimeout) {
    this.channel = channel;
    this.limits = limits;
    this.onTimeout = onTimeout;
  }

  void enter(Phase next) {
    if (next != phase && !(next == Phase.REQUEST && phase == Phase.HEAD)) {
      phase = next;
      sinceNanos = System.nanoTime();
      progress = 0;
    }
  }

  /** For a reply in pieces, of which as much may be unsent at each look. */
  void noteProgress() {
    sinceNanos = System.nanoTime();
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    if (phase == Phase.REQUEST) {
      enter(Phase.HEAD);
    } else if (phase == Phase.BODY) {
      progress += ((ByteBuf) message).readableBytes();
      if (progress >= HttpLimits.PROGRESS_BYTES) {
        progress = 0;
        sinceNanos = System.nanoTime();
      }
    }
    context.fireChannelRead(message);
  }

  @Override
  public void channelRegistered(ChannelHandlerContext context) {
    checkIn(limits.patience().toNanos());
    context.fireChannelRegistered();
  }

  @Override
  public void channelUnregistered(ChannelHandlerContext context) {
    if (timer != null) {
      timer.cancel(false);
      timer = null;
    }
    context.fireChannelUnregistered();
  }

  /** One timer a connection, moved only when it fires, so that a request costs no scheduling. */
  private void check() {
    ChannelOutboundBuffer unsent = channel.unsafe().outboundBuffer();
    if (phase == Phase.READER && unsent != null) {
      long mark = unsent.currentProgress() - unsent.totalPendingWriteBytes();
      if (mark != progress) {
        progress = mark;
        sinceNanos = System.nanoTime();
      }
    }
    long patienceNanos = limits.patience().toNanos();
    long allowedNanos = phase == Phase.REQUEST ? limits.idle().toNanos() : patienceNanos;
    long leftNanos = sinceNanos + allowedNanos - System.nanoTime();
    if (leftNanos <= 0 && phase != Phase.SERVER) {
      onTimeout.accept(phase);
    }
    if (channel.isActive()) {
      checkIn(leftNanos > 0 ? Math.min(leftNanos, patienceNanos) : patienceNanos);
    }
  }

  private void checkIn(long nanos) {
    timer = channel.eventLoop().schedule(this::check, nanos, TimeUnit.NANOSECONDS);
  }
}
