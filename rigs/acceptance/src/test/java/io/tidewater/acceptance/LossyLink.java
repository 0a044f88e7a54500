package io.tidewater.acceptance;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Pattern;

/**
 * A TCP proxy on loopback, for any protocol. It delays bytes, and cuts connections before or after
 * a request arrives. It also delivers a request long after the cut, and so repeats the resend.
 */
final class LossyLink implements AutoCloseable {
  static final long HOLDS_MILLIS_MAX = 1_000;
  private static final Pattern HIDDEN_POLL = Pattern.compile("(?i)ReceiveMessage|Tidewater-Queues");

  private final ServerSocket listener = new ServerSocket(0, 256, InetAddress.getLoopbackAddress());
  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
  private final AtomicInteger cuts = new AtomicInteger();
  private final Random random;
  private volatile int odds;

  LossyLink(int targetPort, long seed) throws IOException {
    random = new Random(seed);
    start(() -> {
      while (true) {
        Socket client = listener.accept();
        start(() -> join(client, targetPort));
      }
    });
  }

  String address() {
    return "127.0.0.1:" + listener.getLocalPort();
  }

  /** From now on each kind of cut strikes one read in so many. */
  void startLosing(int oneIn) {
    odds = oneIn;
  }

  int cuts() {
    return cuts.get();
  }

  private boolean join(Socket client, int port)
      throws IOException, InterruptedException, ExecutionException {
    try (client;
        Socket server = new Socket(InetAddress.getLoopbackAddress(), port)) {
      client.setTcpNoDelay(true);
      server.setTcpNoDelay(true);
      AtomicBoolean losesReply = new AtomicBoolean();
      Future<Boolean> replies = threads.submit(() -> carryReplies(server, client, losesReply));
      if (carryRequests(client, server, losesReply)) {
        // A worker ends a poll so, and awaits its answer.
        server.shutdownOutput();
        replies.get();
      }
    }
    return true;
  }

  /** False if it has cut the connection. */
  private boolean carryRequests(Socket client, Socket server, AtomicBoolean losesReply)
      throws IOException, InterruptedException {
    InputStream in = client.getInputStream();
    byte[] bytes = new byte[1 << 16];
    boolean receives = false;
    for (int count; (count = in.read(bytes)) > 0; ) {
      // An SDK or a worker would hide that it had lost a poll, and the model must know every lease.
      String text = new String(bytes, 0, count, ISO_8859_1);
      receives = text.startsWith("POST") ? HIDDEN_POLL.matcher(text).find() : receives;
      switch (odds > 0 && !receives ? random.nextInt(odds) : -1) {
        case 0 -> {
          cuts.incrementAndGet();
          return false;
        }
        case 1 -> losesReply.set(true);
        case 2 -> {
          Thread.sleep(20);
          byte[] rest = in.readNBytes(in.available());
          cuts.incrementAndGet();
          client.close();
          Thread.sleep(random.nextLong(HOLDS_MILLIS_MAX));
          server.getOutputStream().write(bytes, 0, count);
          server.getOutputStream().write(rest);
          // The node would drop the request if it saw that its caller has gone.
          Thread.sleep(200);
          return false;
        }
        case 3, 4, 5, 6 -> Thread.sleep(random.nextLong(300));
        default -> {}
      }
      server.getOutputStream().write(bytes, 0, count);
    }
    return true;
  }

  private boolean carryReplies(Socket server, Socket client, AtomicBoolean losesReply)
      throws IOException {
    try (client) {
      byte[] bytes = new byte[1 << 16];
      for (int count; (count = server.getInputStream().read(bytes)) > 0; ) {
        if (losesReply.get()) {
          cuts.incrementAndGet();
          break;
        }
        client.getOutputStream().write(bytes, 0, count);
      }
    }
    return true;
  }

  /** A task fails only when a socket has closed, which is how a connection ends. */
  private void start(Callable<Boolean> task) {
    var _ = threads.submit(task);
  }

  @Override
  public void close() throws IOException {
    listener.close();
    threads.shutdownNow();
  }
}
