package io.tidewater.client;

import io.netty.channel.EventLoop;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.DelegatingSslContext;
import io.netty.handler.ssl.IdentityCipherSuiteFilter;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContext;
import io.tidewater.client.core.Caller;
import io.tidewater.client.core.ClientCore;
import io.tidewater.protocol.NewJob;
import io.tidewater.protocol.Origin;
import io.tidewater.protocol.Topology;
import io.tidewater.transport.Addresses;
import io.tidewater.transport.Pipe;
import io.tidewater.transport.Transport;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Supplier;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLParameters;
import org.jspecify.annotations.Nullable;

/**
 * A client of one cluster. It is thread-safe, and one is enough for a process.
 *
 * <pre>{@code
 * try (Tidewater tidewater = Tidewater.connect("127.0.0.1:7400")) {
 *   tidewater.enqueue("greet", "world");
 *   tidewater.worker().on("greet", job -> System.out.println("Hello, " + job.text())).start().join();
 * }
 * }</pre>
 *
 * <p>Futures complete on the client's I/O thread, so what is chained to them must not block.
 */
public final class Tidewater implements AutoCloseable {
  public static final String DEFAULT_QUEUE = "default";

  private final @Nullable Transport ownTransport;
  private final Engine engine;
  private final Producer producer;
  private final @Nullable EnqueueHook enqueueHook;
  private final Hooked hooked;
  private final Set<Worker> workers = ConcurrentHashMap.newKeySet();

  private Tidewater(Builder options) {
    Transport transport = options.transport != null ? options.transport : new Transport(1);
    ownTransport = options.transport == null ? transport : null;
    EventLoop loop = options.loop != null ? options.loop : transport.group().next();
    engine = new Engine(options, transport, loop);
    producer = new Producer(engine, options.bufferBytes, options.compression);
    enqueueHook = options.enqueueHook;
    hooked = new Hooked(options.handlerHook);
  }

  /** Connects with the default options. See {@link #builder} and {@link Builder#connect}. */
  public static Tidewater connect(String servers) {
    return builder(servers).connect();
  }

  /** Begins a client of some of a cluster's nodes: {@code host:port}, separated by commas. */
  public static Builder builder(String servers) {
    return builder(Arrays.stream(servers.split(",", -1)).map(String::strip).toList());
  }

  public static Builder builder(List<String> servers) {
    return new Builder(servers);
  }

  /** Saves a job with a generated ID in the default queue. See {@link #enqueue(JobRequest)}. */
  public Receipt enqueue(String type, String payload) {
    return enqueue(JobRequest.of(type, payload));
  }

  /** Saves a job with a generated ID in the default queue. See {@link #enqueue(JobRequest)}. */
  public Receipt enqueue(String type, byte[] payload) {
    return enqueue(JobRequest.of(type, payload));
  }

  /**
   * Returns once the job is saved. Calls from many threads share batches.
   *
   * @throws TidewaterException if it is not saved, or not known to be
   */
  public Receipt enqueue(JobRequest job) {
    JobId id = new JobId(job.toNewJob().id());
    return engine.await(() -> submitWithinBound(job, id), id::reveal).orThrow();
  }

  /**
   * Like {@link #enqueue(JobRequest)}, but waits only for room in {@link Builder#bufferBytes}. The
   * future fails with a {@link TidewaterException}.
   */
  public CompletableFuture<Receipt> enqueueAsync(JobRequest job) {
    return submitWithinBound(job, new JobId("")).thenApply(Receipt::orThrow);
  }

  private CompletableFuture<Receipt> submitWithinBound(JobRequest job, JobId id) {
    return hooked(job, each -> producer.submitWithinBound(each, id));
  }

  /**
   * Enqueues without ever blocking, for callers that bound their own memory. The future never
   * fails: the receipt says what happened. An empty ID is generated.
   */
  public CompletableFuture<Receipt> submit(NewJob job) {
    return enqueueHook == null
        ? producer.submit(job)
        : hooked(new JobRequest(job), producer::submit);
  }

  /** Like {@link #submit}, for jobs that apply in order. Each has its own receipt. */
  public CompletableFuture<List<Receipt>> submitAll(List<NewJob> jobs) {
    if (enqueueHook == null) {
      return producer.submitAll(jobs, null, Caller.PATIENT);
    }
    List<CompletableFuture<Receipt>> receipts = jobs.stream().map(this::submit).toList();
    return CompletableFuture.allOf(receipts.toArray(CompletableFuture<?>[]::new))
        .thenApply(all -> receipts.stream().map(CompletableFuture::join).toList());
  }

  /**
   * For Tidewater's own gateway: {@link #submitAll} of jobs that others may resend, with no hook.
   */
  public CompletableFuture<List<Receipt>> passOn(List<NewJob> jobs, List<Origin> origins) {
    return passOn(jobs, origins, Caller.PATIENT);
  }

  /** Likewise. If one may replace a payload, they are sent only while the caller waits. */
  public CompletableFuture<List<Receipt>> passOn(
      List<NewJob> jobs, List<Origin> origins, Caller caller) {
    if (origins.size() != jobs.size()) {
      throw new IllegalArgumentException("each job needs one origin");
    }
    return producer.submitAll(jobs, List.copyOf(origins), caller);
  }

  /** For Tidewater's own gateway: ends the calls that wait for shards or jobs, as timeouts do. */
  public void giveUp(String code, String reason) {
    engine.run(() -> engine.core().giveUp(code, reason));
  }

  /** For Tidewater's own nodes: makes a call on the client's thread. */
  public <T> CompletableFuture<T> call(Function<ClientCore, CompletableFuture<T>> call) {
    return engine.call(call);
  }

  private CompletableFuture<Receipt> hooked(
      JobRequest job, Function<NewJob, CompletableFuture<Receipt>> send) {
    return enqueueHook == null
        ? send.apply(job.toNewJob())
        : enqueueHook.around(job, changed -> send.apply(changed.toNewJob()));
  }

  /** Waits until every enqueue so far has its result. */
  public void flush() {
    engine.await(() -> engine.call(core -> core.drained().thenApply(done -> true)));
  }

  /** Begins a worker for the default queue. */
  public Worker.Builder worker() {
    return worker(DEFAULT_QUEUE);
  }

  public Worker.Builder worker(String queue) {
    return new Worker.Builder(engine, queue, workers, hooked);
  }

  /** Leases and outcomes by hand, for when a {@link Worker} does not fit. */
  public Leases leases() {
    return new Leases(engine);
  }

  public Admin admin() {
    return new Admin(engine);
  }

  /** Completes once the cluster has been reached, and fails as soon as every server has. */
  public CompletableFuture<Topology> connected() {
    return engine.call(ClientCore::connected);
  }

  /**
   * Saves the final job of a batch, and returns what adds its parts. Without {@link
   * JobRequest#parts} the count is that of the parts which are added. Blocks.
   */
  public BatchWriter batch(JobRequest finalJob) {
    return new BatchWriter(this, engine, enqueue(finalJob.awaiting(finalJob.awaits())));
  }

  /** Stops the workers gracefully, waits for the results of enqueues, and disconnects. */
  @Override
  public void close() {
    engine.checkMayBlock();
    try {
      engine.setFrozen(false);
      Worker.closeAll(List.copyOf(workers));
      flush();
    } finally {
      engine.abort().join();
      if (ownTransport != null) {
        ownTransport.close();
      }
    }
  }

  /**
   * Acts as a crash would, without blocking: connections close, and nothing more is reported or
   * renewed. {@link #close} still has to free a thread that the client owns.
   */
  @SuppressWarnings("FutureReturnValueIgnored") // It cannot fail.
  public void abort() {
    engine.abort();
  }

  /**
   * For tests: acts as a stalled process would until {@link #thaw}. Connections stay open, but no
   * message is read or sent.
   */
  public void freeze() {
    engine.setFrozen(true);
  }

  public void thaw() {
    engine.setFrozen(false);
  }

  /** A client's options. */
  public static final class Builder {
    final List<String> servers;
    String token = "";
    Supplier<@Nullable SslContext> tls = () -> null;
    Pipe.@Nullable Host host;
    long timeoutMillis = ClientCore.TIMEOUT_MILLIS_MAX;
    int connectionsMax = ClientCore.CONNECTIONS_DEFAULT;
    private @Nullable EnqueueHook enqueueHook;
    private @Nullable HandlerHook handlerHook;
    private boolean compression = true;
    private int bufferBytes = 64 << 20;
    private @Nullable Transport transport;
    private @Nullable EventLoop loop;

    private Builder(List<String> servers) {
      this.servers = List.copyOf(servers);
      servers.forEach(Addresses::parse);
    }

    /** The secret of an access token. By default there is none. */
    public Builder token(String secret) {
      token = Objects.requireNonNull(secret, "secret");
      return this;
    }

    /**
     * Uses TLS, trusting the authority in this PEM file and checking each node's host name. The
     * file is read again for each new connection.
     */
    public Builder tls(Path authorityFile) {
      tls = new AuthorityFile(authorityFile)::context;
      return this;
    }

    /** Uses TLS as this context says, and checks each node's host name. */
    public Builder tls(SSLContext context) {
      SslContext plain =
          new JdkSslContext(
              context,
              true,
              null,
              IdentityCipherSuiteFilter.INSTANCE,
              null,
              ClientAuth.NONE,
              null,
              false);
      return tls(
          new DelegatingSslContext(plain) {
            @Override
            protected void initEngine(SSLEngine engine) {
              SSLParameters parameters = engine.getSSLParameters();
              parameters.setEndpointIdentificationAlgorithm("HTTPS");
              engine.setSSLParameters(parameters);
            }
          });
    }

    /** For Tidewater's own programs: an application's Netty is not the client's. Null is no TLS. */
    public Builder tls(@Nullable SslContext context) {
      tls = () -> context;
      return this;
    }

    /** For Tidewater's own gateway: it reaches this node with no socket. */
    public Builder within(Pipe.Host node) {
      host = node;
      return this;
    }

    public Builder aroundEnqueue(EnqueueHook hook) {
      enqueueHook = hook;
      return this;
    }

    /** Applies to every worker of this client. */
    public Builder aroundHandler(HandlerHook hook) {
      handlerHook = hook;
      return this;
    }

    /** How long a call is tried before it fails. The default, a minute, is also the most. */
    public Builder timeout(Duration timeout) {
      timeoutMillis = timeout.toMillis();
      return this;
    }

    /**
     * How many bytes of jobs may await an answer before enqueuing blocks. The default is 64 MiB.
     */
    public Builder bufferBytes(int bytes) {
      if (bytes < 1) {
        throw new IllegalArgumentException("bufferBytes must be at least 1, got " + bytes);
      }
      bufferBytes = bytes;
      return this;
    }

    /**
     * Whether payloads are compressed where that pays, as by default. Any client reads both kinds.
     */
    public Builder compression(boolean on) {
      compression = on;
      return this;
    }

    /** Past this many connections, the longest idle makes way for a new one. The default is 512. */
    public Builder connectionsMax(int count) {
      if (count < 16) {
        throw new IllegalArgumentException("connectionsMax must be at least 16, got " + count);
      }
      connectionsMax = count;
      return this;
    }

    /** Runs on one of these threads, which the caller closes. By default a client has its own. */
    public Builder transport(Transport shared) {
      transport = shared;
      loop = null;
      return this;
    }

    /** Runs on this thread of {@link Transport#group}. */
    public Builder transport(Transport shared, EventLoop thread) {
      transport = shared;
      loop = thread;
      return this;
    }

    /**
     * Returns at once. The client connects when first used, and waits for a cluster that is down.
     */
    public Tidewater build() {
      return new Tidewater(this);
    }

    /**
     * Returns once a node has answered.
     *
     * @throws TidewaterException.NotDone naming the cause, if none of the servers can be used
     */
    public Tidewater connect() {
      Tidewater client = build();
      try {
        client.engine.await(client::connected);
        return client;
      } catch (TidewaterException e) {
        client.close();
        throw e;
      }
    }
  }
}
