package io.tidewater.gateway.http;

import io.netty.buffer.PooledByteBufAllocator;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.HttpResponseEncoder;
import io.netty.handler.ssl.SslContext;
import io.netty.util.NetUtil;
import io.netty.util.concurrent.GlobalEventExecutor;
import io.tidewater.transport.SpoolFile;
import io.tidewater.transport.Transport;
import java.io.IOException;
import java.net.BindException;
import java.net.InetSocketAddress;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Accepts connections, and holds what they share. */
public final class HttpServer implements AutoCloseable {
  final HttpLimits limits;

  final Executor heavyWork;
  final HttpTraffic traffic;
  final SpoolFile spoolFile;
  final OpenPolls polls = new OpenPolls();

  /** For the Date header, by which SQS clients correct the time that they sign. */
  final LongSupplier clock;

  private final ChannelGroup channels = new DefaultChannelGroup(GlobalEventExecutor.INSTANCE, true);

  /** {@code heavyWork} takes requests so large that reading them would hold up an event loop. */
  public HttpServer(HttpLimits limits, Executor heavyWork, LongSupplier clock) {
    this(limits, heavyWork, clock, new SpoolFile());
  }

  HttpServer(HttpLimits limits, Executor heavyWork, LongSupplier clock, SpoolFile spoolFile) {
    this.spoolFile = spoolFile;
    this.clock = clock;
    this.limits = limits;
    this.heavyWork = heavyWork;
    traffic = new HttpTraffic(limits.bufferBytes());
  }

  /** Returns the bound address. */
  public InetSocketAddress listen(
      InetSocketAddress address, LoopsInUse loops, @Nullable SslContext tls, Route.Picker routes)
      throws IOException {
    Stalls stalls = new Stalls(System::nanoTime, loops.group());
    var bound =
        Transport.keepingLittleUnsent(Transport.serverOn(loops.group(), limits::connectionsNow))
            .childOption(ChannelOption.ALLOW_HALF_CLOSURE, true)
            .childOption(ChannelOption.SO_KEEPALIVE, true)
            .childOption(ChannelOption.ALLOCATOR, PooledByteBufAllocator.DEFAULT)
            .childOption(
                ChannelOption.RECVBUF_ALLOCATOR,
                new AdaptiveRecvByteBufAllocator(512, HttpLimits.READ_BYTES_MIN, limits.readBytes())
                    // Epoll reports a hang-up with the request. Otherwise only one more read shows
                    // it.
                    .respectMaybeMoreData(Epoll.isAvailable()))
            .childHandler(
                new ChannelInitializer<Channel>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    serve(channel, tls, routes, stalls, loops);
                  }
                })
            .bind(address)
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      throw new BindException(
          "cannot listen for HTTP on "
              + NetUtil.toSocketAddressString(address)
              + ": "
              + bound.cause().getMessage());
    }
    stalls.start();
    bound.channel().closeFuture().addListener(_ -> stalls.close());
    channels.add(bound.channel());
    return (InetSocketAddress) bound.channel().localAddress();
  }

  public HttpTraffic traffic() {
    return traffic;
  }

  /** Hurries the open polls and refuses more. Completes once each reply is written or undone. */
  public CompletableFuture<?> endPolls() {
    return polls.endAll();
  }

  @Override
  public void close() {
    channels.close().awaitUninterruptibly();
  }

  private void serve(
      Channel channel,
      @Nullable SslContext tls,
      Route.Picker routes,
      Stalls stalls,
      LoopsInUse loops) {
    channels.add(channel);
    if (tls != null) {
      channel.pipeline().addLast(tls.newHandler(channel.alloc()));
    }
    Connection connection = new Connection(this, routes, stalls, loops, channel, tls != null);
    HttpDecoderConfig config =
        new HttpDecoderConfig()
            .setMaxInitialLineLength(HttpLimits.LINE_BYTES_MAX)
            .setMaxHeaderSize(HttpLimits.HEADER_BYTES_MAX)
            .setMaxChunkSize(HttpLimits.READ_BYTES_MAX);
    channel
        .pipeline()
        .addLast(
            connection.watchdog,
            new HttpRequestDecoder(config),
            new HttpResponseEncoder(),
            connection);
  }
}
