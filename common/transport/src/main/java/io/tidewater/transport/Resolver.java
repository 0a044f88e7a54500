package io.tidewater.transport;

import io.netty.util.NetUtil;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Looks names up on threads of its own, since the system's resolver may hang, and keeps the last
 * good answer for when it does. A name has one look-up at a time. Thread-safe.
 */
final class Resolver {
  static final Resolver SYSTEM = new Resolver(host -> List.of(InetAddress.getAllByName(host)));

  private static final int THREADS_MAX = 32;
  private static final long REUSE_NANOS = 250_000_000;

  /** How long a dial waits for a fresh answer, if it has an older one. */
  private static final long PATIENCE_MILLIS = 100;

  /** Blocking. */
  interface LookUp {
    List<InetAddress> addressesOf(String host) throws UnknownHostException;
  }

  private final LookUp lookUp;
  private final Map<String, Name> names = new ConcurrentHashMap<>();
  private final ThreadPoolExecutor threads =
      new ThreadPoolExecutor(
          THREADS_MAX,
          THREADS_MAX,
          5,
          TimeUnit.SECONDS,
          new LinkedBlockingQueue<>(),
          new DefaultThreadFactory("tidewater-resolver", true));

  Resolver(LookUp lookUp) {
    this.lookUp = lookUp;
    threads.allowCoreThreadTimeOut(true);
  }

  /** It fails only for a name that has never had an address. */
  CompletableFuture<List<InetAddress>> resolve(String host) {
    InetAddress literal = NetUtil.createInetAddressFromIpAddressString(host);
    return literal != null
        ? CompletableFuture.completedFuture(List.of(literal))
        : names.computeIfAbsent(host, Name::new).resolve();
  }

  private final class Name {
    private final String host;
    private @Nullable CompletableFuture<List<InetAddress>> latest;
    private long askedAtNanos;
    private volatile @Nullable List<InetAddress> lastGood;

    Name(String host) {
      this.host = host;
    }

    synchronized CompletableFuture<List<InetAddress>> resolve() {
      if (latest == null || (latest.isDone() && System.nanoTime() - askedAtNanos > REUSE_NANOS)) {
        CompletableFuture<List<InetAddress>> answer = new CompletableFuture<>();
        threads.execute(() -> ask(answer));
        latest = answer;
        askedAtNanos = System.nanoTime();
      }
      List<InetAddress> fallback = lastGood;
      return fallback == null
          ? latest
          : latest
              .exceptionally(failure -> fallback)
              .completeOnTimeout(fallback, PATIENCE_MILLIS, TimeUnit.MILLISECONDS);
    }

    private void ask(CompletableFuture<List<InetAddress>> answer) {
      try {
        List<InetAddress> found = lookUp.addressesOf(host);
        lastGood = found;
        answer.complete(found);
      } catch (UnknownHostException | RuntimeException e) {
        answer.completeExceptionally(e);
      }
    }
  }
}
