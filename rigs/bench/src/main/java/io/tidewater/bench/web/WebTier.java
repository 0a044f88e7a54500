package io.tidewater.bench.web;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.ssl.OpenSslSessionContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.tidewater.bench.load.Broker;
import io.tidewater.transport.IoThread;
import io.tidewater.transport.Transport;
import java.io.File;
import java.net.URI;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** Producers whose connections are dealt out to the nodes in turn, as by a load balancer. */
public final class WebTier implements Broker {
  private final Door door;
  private final List<URI> nodes;
  private final String secret;
  private final @Nullable SslContext tls;
  private final Transport threads;
  private final Broker workers;
  private final AtomicInteger turn = new AtomicInteger();

  /** The secret and the authority's file are empty for none. */
  public WebTier(
      Door door, List<URI> nodes, String secret, String authorityFile, int threads, Broker workers)
      throws SSLException {
    this.door = door;
    this.nodes = nodes;
    this.secret = secret;
    this.threads = new Transport(threads);
    this.workers = workers;
    tls =
        authorityFile.isEmpty()
            ? null
            : SslContextBuilder.forClient()
                .trustManager(new File(authorityFile))
                .endpointIdentificationAlgorithm(resumes() ? "HTTPS" : null)
                .build();
    if (tls != null && tls.sessionContext() instanceof OpenSslSessionContext sessions) {
      sessions.setSessionCacheEnabled(resumes());
    }
  }

  @Override
  public Producer connectProducer(String queue) {
    Dialect dialect =
        door.protocol() == Door.Protocol.SQS
            ? new SqsDialect(door.tokenName(), secret)
            : new HttpDialect(secret);
    return new WebProducer(this, threads.group().next(), dialect, queue);
  }

  @Override
  public IoThread nextThread() {
    return workers.nextThread();
  }

  @Override
  public Worker connectWorker(
      IoThread thread, String queue, List<String> types, int slots, Consumer<Delivery> handler) {
    return workers.connectWorker(thread, queue, types, slots, handler);
  }

  @Override
  public boolean needsText() {
    return true;
  }

  boolean keepsConnections() {
    return door.connections() == Door.Connections.KEPT;
  }

  private boolean resumes() {
    return door.connections() == Door.Connections.RESUMED;
  }

  URI nextNode() {
    return nodes.get(Math.floorMod(turn.getAndIncrement(), nodes.size()));
  }

  ChannelFuture dial(EventLoop loop, URI node, ChannelHandler listener) {
    return new Bootstrap()
        .group(loop)
        .channel(Epoll.isAvailable() ? EpollSocketChannel.class : NioSocketChannel.class)
        .option(ChannelOption.ALLOCATOR, PooledByteBufAllocator.DEFAULT)
        .handler(
            new ChannelInitializer<Channel>() {
              @Override
              protected void initChannel(Channel channel) {
                // An engine that is told of no peer has no session to look up.
                if (tls != null) {
                  channel
                      .pipeline()
                      .addLast(
                          resumes()
                              ? tls.newHandler(channel.alloc(), node.getHost(), node.getPort())
                              : tls.newHandler(channel.alloc()));
                }
                channel.pipeline().addLast(new Replies(), listener);
              }
            })
        .connect(node.getHost(), node.getPort());
  }
}
