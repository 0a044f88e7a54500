package io.tidewater.transport;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelConfig;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioChannelOption;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.ssl.OptionalSslHandler;
import io.netty.handler.ssl.SslContext;
import io.tidewater.transport.TransportException.Kind;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import jdk.net.ExtendedSocketOptions;
import org.jspecify.annotations.Nullable;

/** I/O threads, and the connections that they carry. Thread-safe. */
public final class Transport implements AutoCloseable {
  private static final int UNSENT_BYTES_MAX = 128 << 10;
  private static final boolean EPOLL = Epoll.isAvailable();

  /** A listening socket. Closing it leaves its connections open. */
  public static final class Port implements AutoCloseable {
    private final Channel channel;

    private Port(Channel channel) {
      this.channel = channel;
    }

    public InetSocketAddress address() {
      return (InetSocketAddress) channel.localAddress();
    }

    @Override
    public void close() {
      channel.close().awaitUninterruptibly();
    }
  }

  private final IoThreads threads;
  private final EventLoopGroup group;
  private final Resolver resolver;

  /** Its threads are daemons, and each starts when first used. */
  public Transport(int threads) {
    this("tidewater-io", threads, null);
  }

  /**
   * The threads follow the given pace, for an owner that knows their load better than each does.
   */
  public Transport(String threadName, int threads, @Nullable Pace pace) {
    this(threadName, threads, pace, Resolver.SYSTEM);
  }

  Transport(String threadName, int threads, @Nullable Pace pace, Resolver resolver) {
    this.resolver = resolver;
    Pace kept = pace != null ? pace : new Pace(Pace.CLIENT_ROUND_NANOS);
    IoHandlerFactory plain = EPOLL ? EpollIoHandler.newFactory() : NioIoHandler.newFactory();
    this.threads = new IoThreads(threadName, threads, plain, kept, pace == null);
    group = this.threads.group();
  }

  public IoThreads threads() {
    return threads;
  }

  /** For other servers, such as HTTP, that share these threads. */
  public EventLoopGroup group() {
    return group;
  }

  /** The beginnings of a listening socket on a transport's {@link #group}. */
  public static ServerBootstrap serverOn(EventLoopGroup group, int connectionsMax) {
    return new ServerBootstrap()
        .group(group)
        .handler(new AcceptGate(connectionsMax))
        .channel(EPOLL ? EpollServerSocketChannel.class : NioServerSocketChannel.class)
        .option(ChannelOption.SO_REUSEADDR, true)
        .option(ChannelOption.RECVBUF_ALLOCATOR, new AcceptBatches());
  }

  /**
   * Lets a server see a slow reader's progress. Otherwise Linux takes more from it only once a
   * third of a send buffer of megabytes is free.
   */
  public static ServerBootstrap keepingLittleUnsent(ServerBootstrap server) {
    return EPOLL
        ? server.childOption(EpollChannelOption.TCP_NOTSENT_LOWAT, (long) UNSENT_BYTES_MAX)
        : server.childOption(ChannelOption.SO_SNDBUF, UNSENT_BYTES_MAX);
  }

  /** Returns at once. A failure to connect reaches {@link Receiver#closed}. */
  public Connection connect(
      String address, Handshake.Hello hello, Settings settings, Receiver receiver) {
    IoThreads.Place place = threads.nextPlace();
    Connection connection = connect(place.loop(), address, hello, settings, receiver);
    connection.moveTo(place);
    return connection;
  }

  /** Connects on one of {@link #group}'s threads. The receiver hears nothing within the call. */
  @SuppressWarnings("FutureReturnValueIgnored") // The outcome goes to the receiver.
  public Connection connect(
      EventLoop loop, String address, Handshake.Hello hello, Settings settings, Receiver receiver) {
    InetSocketAddress remote = Addresses.parse(address);
    Connection connection = new Connection(loop, settings, new Opening.Dialling(hello), receiver);
    Bootstrap bootstrap =
        new Bootstrap()
            .group(loop)
            .channel(EPOLL ? EpollSocketChannel.class : NioSocketChannel.class)
            .handler(
                new ChannelInitializer<Channel>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    tune(channel);
                    if (hello.fromNode() == 0) {
                      keepAliveOften(channel);
                    }
                    SslContext tls = settings.tls();
                    if (tls != null) {
                      String host = remote.getHostString();
                      channel
                          .pipeline()
                          .addLast(tls.newHandler(channel.alloc(), host, remote.getPort()));
                    }
                    connection.attach(channel);
                  }
                });
    resolver
        .resolve(remote.getHostString())
        .whenCompleteAsync(
            (found, failure) -> {
              if (failure != null) {
                connection.end(TransportException.of(failure));
              } else if (!connection.hasEnded()) {
                dial(connection, bootstrap, remote, found.get(0));
              }
            },
            loop);
    return connection;
  }

  private void dial(
      Connection connection, Bootstrap bootstrap, InetSocketAddress remote, InetAddress found) {
    connection.whileUnanswered(() -> abortIfMoved(connection, remote.getHostString(), found));
    bootstrap
        .connect(found, remote.getPort())
        .addListener(dial -> {
          if (!dial.isSuccess()) {
            connection.end(TransportException.of(dial.cause()));
          }
        });
  }

  /** An address that has been given up seldom refuses a connection. It just falls silent. */
  @SuppressWarnings("FutureReturnValueIgnored") // A name that has had an address cannot fail.
  private void abortIfMoved(Connection connection, String host, InetAddress dialled) {
    resolver
        .resolve(host)
        .thenAccept(found -> {
          if (!found.contains(dialled)) {
            connection.abort(new TransportException(Kind.BROKEN, host + " has a new address"));
          }
        });
  }

  /** Moves an open connection to one of this transport's threads. */
  public void adopt(Connection connection) {
    connection.moveTo(threads.nextPlace());
  }

  /** Blocks until the socket is bound. Port 0 picks a free one. */
  public Port listen(InetSocketAddress address, Settings settings, Acceptor acceptor)
      throws IOException {
    AtomicInteger sockets = new AtomicInteger();
    ChannelFuture bound =
        serverOn(group, acceptor.connectionsMax())
            .childHandler(
                new ChannelInitializer<Channel>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    channel.closeFuture().addListener(closed -> sockets.decrementAndGet());
                    accept(channel, settings, acceptor, sockets.incrementAndGet());
                  }
                })
            .bind(new InetSocketAddress(address.getHostString(), address.getPort()))
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      throw new IOException(
          "cannot listen on %s:%d: %s"
              .formatted(address.getHostString(), address.getPort(), bound.cause().getMessage()),
          bound.cause());
    }
    return new Port(bound.channel());
  }

  /** Closes every connection, and waits for the threads to end. */
  @Override
  public void close() {
    group.shutdownGracefully(0, 2, TimeUnit.SECONDS).awaitUninterruptibly();
  }

  private void accept(Channel channel, Settings settings, Acceptor acceptor, int sockets) {
    tune(channel);
    SslContext tls = settings.tls();
    Connection connection =
        new Connection(channel.eventLoop(), settings, new Opening.Accepting(acceptor), null);
    connection.attach(channel);
    connection.moveTo(threads.placeOn(channel.eventLoop()));
    int socketsMax = acceptor.connectionsMax();
    if (sockets > socketsMax) {
      TransportException busy =
          new TransportException(
              Kind.BUSY, "this node takes at most " + socketsMax + " connections");
      // Saying why over TLS would cost a full node a handshake.
      if (tls == null) {
        connection.deny(busy);
      } else {
        connection.end(busy);
      }
    } else if (tls != null) {
      channel
          .pipeline()
          .addFirst(
              new OptionalSslHandler(tls) {
                @Override
                protected @Nullable ChannelHandler newNonSslHandler(ChannelHandlerContext context) {
                  connection.deny(new TransportException(Kind.TLS, "this port requires TLS"));
                  return null;
                }
              });
    }
  }

  /**
   * An idle worker writes nothing, so it would not notice that its node lost power. Probes by the
   * kernel notice within ten seconds, sooner than a machine restarts, and wake no thread.
   */
  private static void keepAliveOften(Channel channel) {
    ChannelConfig config = channel.config();
    config.setOption(
        EPOLL
            ? EpollChannelOption.TCP_KEEPIDLE
            : NioChannelOption.of(ExtendedSocketOptions.TCP_KEEPIDLE),
        5);
    config.setOption(
        EPOLL
            ? EpollChannelOption.TCP_KEEPINTVL
            : NioChannelOption.of(ExtendedSocketOptions.TCP_KEEPINTERVAL),
        1);
    config.setOption(
        EPOLL
            ? EpollChannelOption.TCP_KEEPCNT
            : NioChannelOption.of(ExtendedSocketOptions.TCP_KEEPCOUNT),
        5);
  }

  private static void tune(Channel channel) {
    channel.config().setAllocator(PooledByteBufAllocator.DEFAULT);

    channel.config().setWriteBufferWaterMark(new WriteBufferWaterMark(1 << 20, 2 << 20));
    channel.config().setOption(ChannelOption.TCP_NODELAY, true);
    channel.config().setOption(ChannelOption.SO_KEEPALIVE, true);
  }
}
