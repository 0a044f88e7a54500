package io.tidewater.dispatch;

import io.tidewater.dispatch.state.Nanos;
import io.tidewater.platform.Network;
import io.tidewater.platform.Platform;
import io.tidewater.protocol.Clock;
import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.Delivery;
import io.tidewater.protocol.Job;
import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.LeaseToken;
import io.tidewater.protocol.Outcome;
import io.tidewater.protocol.Topology;
import io.tidewater.protocol.message.Link;
import io.tidewater.protocol.message.Message;
import io.tidewater.protocol.message.RelayMessage;
import io.tidewater.protocol.message.RelayMessage.Relayed;
import io.tidewater.protocol.message.RelayMessage.Verdict;
import io.tidewater.protocol.message.WorkerReply;
import io.tidewater.protocol.message.WorkerRequest;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.jspecify.annotations.NullUnmarked;

/**
 * Prints the dispatcher's own time for a job, from its feed to its verdict: 150,000 jobs/s of 4,000
 * Zipf types from 12 shards, for 3,000 workers that report each job alone after 20 ms.
 */
@NullUnmarked
final class CostBenchmark implements Clock, Network {
  private static final int SHARDS = 12;
  private static final int JOBS_PER_FEED = 13;

  private record Running(long endsAt, Link link, LeaseToken lease) {}

  private final SplittableRandom random = new SplittableRandom(1);
  private final Dispatcher dispatcher =
      new Dispatcher(new Platform(1, this, random, this, null, null, null), 256_000_000);
  private final ArrayDeque<Running> running = new ArrayDeque<>();
  private final List<List<Verdict>> verdicts = new ArrayList<>();
  private final List<Runnable> calls = new ArrayList<>();
  private final List<Runnable> sent = new ArrayList<>();
  private final byte[] payload = new byte[5_000];
  private long millis;
  private long sequence;
  private long delivered;

  public static void main(String[] args) {
    new CostBenchmark().run();
  }

  @Override
  public long wallMillis() {
    return millis;
  }

  @Override
  public long monotonicNanos() {
    return millis * Nanos.MILLI;
  }

  @Override
  public void send(int node, Message message) {
    if (message instanceof RelayMessage.Demand demand) {
      sent.add(() ->
          demand
              .reports()
              .forEach(r -> verdicts.get(node).add(new Verdict(r.id(), Outcome.Status.OK))));
    }
  }

  @Override
  public boolean isBroken(int node) {
    return false;
  }

  private void run() {
    dispatcher.topologyChanged(new Topology(ClusterMap.NONE));
    for (int shard = 0; shard < SHARDS; shard++) {
      verdicts.add(new ArrayList<>());
      dispatcher.receive(shard, new RelayMessage.Open(shard, 1, 1));
    }
    for (int i = 0; i < 3_000; i++) {
      var subscribe = new WorkerRequest.Subscribe(1, Rig.QUEUE, List.of(), 4, 0, List.of());
      dispatcher.receive(new WorkerLink(), subscribe);
    }
    dispatcher.flush();
    for (int round = 0; round < 6; round++) {
      long nanos = 0;
      delivered = 0;
      for (int i = 0; i < 10_000; i++) {
        prepareMillisecond();
        long start = System.nanoTime();
        calls.forEach(Runnable::run);
        dispatcher.flush();
        nanos += System.nanoTime() - start;
        calls.clear();
      }
      System.out.println(delivered + " jobs, " + nanos / delivered + " ns a job");
    }
  }

  private void prepareMillisecond() {
    millis++;
    sent.forEach(Runnable::run);
    sent.clear();
    while (!running.isEmpty() && running.element().endsAt() <= millis) {
      Running job = running.remove();
      var report =
          new WorkerRequest.Report(2, List.of(Outcome.of(job.lease(), Outcome.Action.COMPLETE)));
      calls.add(() -> dispatcher.receive(job.link(), report));
    }
    for (int shard = 0; shard < SHARDS; shard++) {
      List<Relayed> fresh = new ArrayList<>();
      for (int i = 0; i < JOBS_PER_FEED; i++) {
        String type = "type" + (int) Math.pow(4_000, random.nextDouble());
        var job = new Job("0123456789abcdef", Rig.QUEUE, type, 0, 0, Map.of(), payload);
        fresh.add(new Relayed(new JobKey(shard, ++sequence), 0, 0, millis, job));
      }
      List<Verdict> due = verdicts.set(shard, new ArrayList<>());
      var feed =
          new RelayMessage.Feed(
              shard,
              1,
              millis,
              millis + RelayMessage.SILENCE_MILLIS,
              due,
              new long[0],
              fresh,
              List.of(),
              List.of(),
              List.of(),
              List.of(),
              List.of(),
              false,
              false,
              null);
      calls.add(() -> dispatcher.receive(feed.shard(), feed));
    }
    if (millis % Dispatcher.TICK_MILLIS == 0) {
      calls.add(dispatcher::tick);
    }
  }

  private final class WorkerLink implements Link {
    @Override
    public void send(Message message) {}

    @Override
    public void send(Message message, Runnable gone) {
      sent.add(() -> {
        calls.add(gone);
        for (Delivery job : ((WorkerReply.Deliveries) message).jobs()) {
          delivered++;
          running.add(new Running(millis + 20, this, job.lease()));
        }
      });
    }

    @Override
    public void close() {}
  }
}
