package io.tidewater.server.runtime;

import io.tidewater.platform.Component;
import io.tidewater.transport.NodePace;
import io.tidewater.transport.Pace;
import io.tidewater.transport.Transport;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;

/**
 * A node's threads, which its cores fix at the start. The log's loop owns the sockets of peers and
 * producers, and the dispatcher's those of everyone else. With cores to spare, clients' sockets get
 * threads of their own, which pass a loop one batch a beat. With more, so do peers'.
 */
public final class Loops implements AutoCloseable {
  private static final int CORES_FOR_CLIENTS_THREADS = 4;

  /** They take a fifth off the log's loop, and add a twentieth to a light load's CPU. */
  private static final int CORES_FOR_PEERS_THREADS = 10;

  private static final int BEATS_PER_PRODUCERS_VISIT = 6;

  /** A slot stands idle until its worker is read. */
  private static final int BEATS_PER_WORKERS_VISIT = 16;

  /** An enqueue waits for several of these, and a delivery for one. */
  private static final long LOG_TURN_NANOS = 400_000;

  private static final long LOG_PUT_OFF_NANOS = 3_000_000;

  private static final long DISPATCH_TURN_NANOS = 2_000_000;

  private final List<Transport> transports = new ArrayList<>();
  private final WorkerSlack slack = new WorkerSlack();
  private final BusyMeter busy = new BusyMeter();

  private final Transport fromPeers;
  private final Transport toPeers;
  private final Transport producers;
  private final Transport front;
  private final NodeLoop main;
  private final NodeLoop dispatch;

  public Loops(int cores) {
    Supplier<Pace> ofProducers = () -> new NodePace(BEATS_PER_PRODUCERS_VISIT, () -> 0);
    Supplier<Pace> ofWorkers = () -> new NodePace(BEATS_PER_WORKERS_VISIT, slack::harmlessNanos);
    Transport log = open("log", 1, ofProducers);
    boolean large = cores >= CORES_FOR_PEERS_THREADS;
    fromPeers = large ? open("from-peers", 1, ofProducers) : log;
    toPeers = large ? open("to-peers", 1, ofProducers) : log;
    boolean roomy = cores >= CORES_FOR_CLIENTS_THREADS;
    producers = roomy ? open("producers", 1, ofProducers) : log;
    Transport own = open("dispatch", 1, ofWorkers);
    front = roomy ? open("workers", Math.min(cores / 4, 3), ofWorkers) : own;
    main =
        new NodeLoop(
            log.threads().getFirst(), producers.threads(), LOG_TURN_NANOS, LOG_PUT_OFF_NANOS);
    dispatch = new NodeLoop(own.threads().getFirst(), front.threads(), DISPATCH_TURN_NANOS, 0);
  }

  private Transport open(String name, int threads, Supplier<Pace> paces) {
    transports.add(Transport.ofNode(name, threads, paces));
    transports.getLast().threads().forEach(busy::watch);
    return transports.getLast();
  }

  BusyMeter busy() {
    return busy;
  }

  public NodeLoop main() {
    return main;
  }

  public NodeLoop dispatch() {
    return dispatch;
  }

  public WorkerSlack slack() {
    return slack;
  }

  public Transport fromPeers() {
    return fromPeers;
  }

  public Transport toPeers() {
    return toPeers;
  }

  public Transport producers() {
    return producers;
  }

  /**
   * Where every connection starts, and where workers stay. So neither a drain nor a crowd that
   * connects at once holds up enqueues or consensus.
   */
  public Transport front() {
    return front;
  }

  /** Drives both loops until the main one is stopped, and throws what either does. */
  public void run(Component mainWork, Component dispatchWork) {
    CompletableFuture<Void> mainEnded = main.start(mainWork);
    CompletableFuture<Void> dispatchEnded = dispatch.start(dispatchWork);
    try {
      CompletableFuture.anyOf(mainEnded, dispatchEnded).join();
    } catch (CompletionException e) {
      if (e.getCause() instanceof Error error) {
        throw error;
      }
      throw (RuntimeException) e.getCause();
    } finally {
      main.stop();
      dispatch.stop();
      CompletableFuture.allOf(mainEnded, dispatchEnded).exceptionally(_ -> null).join();
    }
  }

  @Override
  public void close() {
    transports.reversed().forEach(Transport::close);
  }
}
