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
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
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
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.ThreadAwareExecutor;
import io.tidewater.transport.TransportException.Kind;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import jdk.net.ExtendedSocketOptions;
import org.jspecify.annotations.Nullable;

/** I/O threads, and the connections that they carry. Thread-safe. */
public final class Transport implements AutoCloseable {
  private static final int UNSENT_BYTES_MAX = 128 << 10;
  static final boolean EPOLL = Epoll.isAvailable();
  static final IoHandlerFactory SETS =
      EPOLL ? EpollIoHandler.newFactory() : NioIoHandler.newFactory();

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

  private final Map<EventLoop, IoThread> threads = new LinkedHashMap<>();
  private final EventLoopGroup group;
  private final Resolver resolver;
  private volatile int threadsInUse;

  /** Its threads are daemons, and each starts when first used. */
  public Transport(int threads) {
    this(threads, Resolver.SYSTEM);
  }

  Transport(int count, Resolver resolver) {
    this(
        "tidewater-io",
        count,
        thread -> Rounds.ofClient(thread, ClientPace.ofApplication()),
        resolver);
  }

  private Transport(
      String name, int count, Function<ThreadAwareExecutor, Rounds> rounds, Resolver resolver) {
    this.resolver = resolver;
    group =
        new MultiThreadIoEventLoopGroup(
            count,
            new DefaultThreadFactory(name, true),
            thread -> {
              Rounds made = rounds.apply(thread);
              threads.put((EventLoop) thread, new IoThread((EventLoop) thread, made));
              return made;
            }) {
          private final List<IoThread> inOrder = threads();
          private final AtomicInteger turn = new AtomicInteger();

          @Override
          public IoEventLoop next() {
            return (IoEventLoop)
                inOrder.get(Math.floorMod(turn.getAndIncrement(), threadsInUse)).loop();
          }
        };
    threadsInUse = threads.size();
  }

  /** Threads for hundreds of clients each, none of which is in a hurry. */
  public static Transport ofCrowd(int threads) {
    return new Transport(
        "tidewater-io",
        threads,
        thread -> Rounds.ofClient(thread, ClientPace.ofCrowd()),
        Resolver.SYSTEM);
  }

  /** Threads that read peers at once, and clients at a pace, which each has for itself. */
  public static Transport ofNode(String threadName, int threads, Supplier<Pace> paces) {
    return new Transport(
        threadName, threads, thread -> Rounds.ofNode(thread, paces.get()), Resolver.SYSTEM);
  }

  public List<IoThread> threads() {
    return List.copyOf(threads.values());
  }

  /** New connections take turns among so many of its threads. At first that is all. */
  public void useFirst(int count) {
    threadsInUse = count;
  }

  public int threadsInUse() {
    return threadsInUse;
  }

  /** Takes over a client's open connection. */
  public void adopt(Connection connection) {
    connection.moveTo(nextThread(), false);
  }

  /** Takes over an open connection, which then waits for no beat. */
  public void adoptPeer(Connection connection) {
    connection.moveTo(nextThread(), true);
  }

  public IoThread nextThread() {
    return threadOf(group.next());
  }

  public IoThread threadOf(EventLoop loop) {
    return Objects.requireNonNull(threads.get(loop), "the thread is another transport's");
  }

  /** For other servers, such as HTTP, that share these threads. */
  public EventLoopGroup group() {
    return group;
  }

  /** The beginnings of a listening socket on a transport's {@link #group}. */
  public static ServerBootstrap serverOn(EventLoopGroup group, IntSupplier connectionsMax) {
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
    return connect(group.next(), address, hello, settings, receiver);
  }

  /** Connects on one of {@link #group}'s threads. The receiver hears nothing within the call. */
  @SuppressWarnings("FutureReturnValueIgnored") // The outcome goes to the receiver.
  public Connection connect(
      EventLoop loop, String address, Handshake.Hello hello, Settings settings, Receiver receiver) {
    InetSocketAddress remote = Addresses.parse(address);
    Connection connection =
        new Connection(threadOf(loop), settings, new Opening.Dialling(hello), receiver);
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
                    connection.hasten();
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

  /** Blocks until the socket is bound. Port 0 picks a free one. */
  public Port listen(InetSocketAddress address, Settings settings, Acceptor acceptor)
      throws IOException {
    AtomicInteger sockets = new AtomicInteger();
    ChannelFuture bound =
        serverOn(group, acceptor::connectionsMax)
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
        new Connection(
            threadOf(channel.eventLoop()), settings, new Opening.Accepting(acceptor), null);
    connection.attach(channel);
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
