package io.tidewater.chaos.load;

import io.tidewater.client.BatchWriter;
import io.tidewater.client.JobFailure;
import io.tidewater.client.JobRequest;
import io.tidewater.client.LeasedJob;
import io.tidewater.client.PolicyEdit;
import io.tidewater.client.Tidewater;
import io.tidewater.client.TidewaterException;
import io.tidewater.model.batches.BatchRules;
import io.tidewater.model.batches.BatchRules.Phase;
import io.tidewater.model.batches.BatchRules.Sight;
import io.tidewater.model.batches.ChainRules;
import io.tidewater.protocol.ClusterStats;
import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.JobView;
import io.tidewater.protocol.batch.Awaits;
import io.tidewater.protocol.batch.PartId;
import io.tidewater.protocol.batch.Progress;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One export, a tree of batches and many chains, all at once, on workers that are killed in turn.
 * Jobs do the fanning out, so that is cut short and repeated too. The model judges what they see.
 */
public final class Workflows implements AutoCloseable {
  private static final String FINALS = "workflows-finals";
  private static final String WORK = "workflows";
  private static final int WORKERS = 3;
  private static final int STEPS = 3;
  private static final List<Integer> TREE = List.of(10, 10, 20);
  private static final long KILL_EVERY_MILLIS = 4_000;
  private static final byte[] PAGE = new byte[200];

  private final List<String> servers;
  private final int parts;
  private final int chains;
  private final Tidewater operator;
  private final BatchRules batches = new BatchRules(false, 0);
  private final ChainRules steps = new ChainRules();
  private final ArrayDeque<Tidewater> workers = new ArrayDeque<>();
  private final ScheduledExecutorService chores = Executors.newScheduledThreadPool(2);

  /** By ID, the keys under which each final job has run. */
  private final Map<String, Set<JobKey>> finals = new ConcurrentHashMap<>();

  private final Set<String> endedChains = ConcurrentHashMap.newKeySet();
  private final LongAdder partRuns = new LongAdder();
  private final AtomicInteger fanOuts = new AtomicInteger();
  private final AtomicInteger kills = new AtomicInteger();
  private volatile @Nullable String export;

  public Workflows(List<String> servers, int parts, int chains) {
    this.servers = servers;
    this.parts = parts;
    this.chains = chains;
    operator = Tidewater.builder(servers).connect();
  }

  @SuppressWarnings("FutureReturnValueIgnored") // They run until the executor is shut down.
  public void start() {
    var policy =
        new PolicyEdit()
            .lease(Duration.ofSeconds(3))
            .retries(Collections.nCopies(50, Duration.ofMillis(100)).toArray(Duration[]::new));
    operator.admin().changePolicy(WORK, "*", policy);
    // A fan-out that runs again after its final job has finished must not start another batch.
    operator.admin().changePolicy(FINALS, "*", policy.remember(Duration.ofHours(1)));
    for (int i = 0; i < WORKERS; i++) {
      workers.add(startWorker());
    }
    operator.enqueue(JobRequest.of("export", "").queue(WORK));
    operator.enqueue(JobRequest.of("tree", "").queue(WORK));
    chores.scheduleWithFixedDelay(this::watchExport, 0, 200, TimeUnit.MILLISECONDS);
    chores.scheduleWithFixedDelay(
        this::killWorker, KILL_EVERY_MILLIS, KILL_EVERY_MILLIS, TimeUnit.MILLISECONDS);
    // They start over some seconds, so that they meet the faults.
    IntStream.range(0, chains)
        .mapToObj(chain ->
            operator.enqueueAsync(
                JobRequest.of("step", chain + " 1")
                    .queue(WORK)
                    .delay(Duration.ofMillis(2L * chain))))
        .toList()
        .forEach(CompletableFuture::join);
  }

  private Tidewater startWorker() {
    Tidewater client = Tidewater.builder(servers).build();
    client
        .worker(WORK)
        .slots(256)
        .on("export", _ -> export(client))
        .on("tree", _ -> grow(open(client.batch(finalJob().id("tree"))), 0))
        .on("part", this::runPart)
        .on("step", this::runStep)
        .start();
    client.worker(FINALS).on("final", this::runFinal).start();
    return client;
  }

  private synchronized void killWorker() {
    workers.remove().abort();
    workers.add(startWorker());
    kills.incrementAndGet();
  }

  private static JobRequest finalJob() {
    return JobRequest.of("final", "").queue(FINALS);
  }

  private BatchWriter open(BatchWriter batch) {
    batches.opened(
        batch.handle(),
        new BatchRules.Order(false, Awaits.TIMEOUT_MILLIS_DEFAULT, System.currentTimeMillis()));
    return batch;
  }

  private void export(Tidewater client) {
    fanOuts.incrementAndGet();
    BatchWriter batch = open(client.batch(finalJob().id("export").parts(parts)));
    batches.mayCount(batch.handle(), parts);
    export = batch.handle();
    for (int part = 0; part < parts; part++) {
      batch.add(JobRequest.of("part", PAGE).queue(WORK));
    }
    batch.finish();
  }

  private void grow(BatchWriter batch, int depth) {
    for (int part = 0; part < TREE.get(depth); part++) {
      if (depth + 1 < TREE.size()) {
        grow(open(batch.addBatch(finalJob())), depth + 1);
      } else {
        batch.add(JobRequest.of("part", PAGE).queue(WORK));
      }
    }
    batches.mayCount(batch.handle(), TREE.get(depth));
    batch.finish();
  }

  private void runPart(LeasedJob job) {
    partRuns.increment();
    PartId id = job.part().orElseThrow();
    if (id.part() % 100 == 99 && job.attempt() == 1) {
      throw JobFailure.retry("one in a hundred fails at first");
    }
    batches.mayEnd(id.batch().toString(), id.part(), BatchRules.End.COMPLETED);
  }

  private void runFinal(LeasedJob job) {
    batches.ran(
        job.ownBatch().orElseThrow(),
        sightOf(job.key(), Phase.DUE, job.progress().orElseThrow()),
        System.currentTimeMillis());
    job.part()
        .ifPresent(
            id -> batches.mayEnd(id.batch().toString(), id.part(), BatchRules.End.COMPLETED));
    finals.computeIfAbsent(job.id(), _ -> ConcurrentHashMap.newKeySet()).add(job.key());
  }

  private static Sight sightOf(JobKey key, Phase phase, Progress parts) {
    return new Sight(
        key.toString(), phase, parts.parts(), parts.completed(), parts.dead(), parts.cancelled());
  }

  /** Its payload is its chain and its place there, and for a follow-up its parent's key and run. */
  private void runStep(LeasedJob job) {
    List<String> words = List.of(job.text().split(" "));
    if (words.size() > 2) {
      steps.ran(words.get(2), words.get(3), 0, job.id(), job.key().toString());
    }
    int place = Integer.parseInt(words.get(1));
    if (place == STEPS) {
      endedChains.add(words.get(0));
    } else {
      String next = "%s %d %s %s".formatted(words.get(0), place + 1, job.key(), UUID.randomUUID());
      job.thenEnqueue(JobRequest.of("step", next).queue(WORK).delay(Duration.ofMillis(500)));
    }
  }

  private void watchExport() {
    String handle = export;
    long askedAt = System.currentTimeMillis();
    try {
      if (handle != null) {
        operator
            .admin()
            .lookUpBatch(handle)
            .ifPresentOrElse(
                view ->
                    batches.saw(
                        handle,
                        sightOf(
                            view.key(),
                            phaseOf(view),
                            Objects.requireNonNull(view.job().batch()).progress()),
                        askedAt,
                        System.currentTimeMillis()),
                () -> batches.sawGone(handle));
      }
    } catch (TidewaterException e) {
      // No answer shows nothing.
    }
  }

  private static Phase phaseOf(JobView view) {
    return view.cause() == JobView.Cause.PARTS
        ? Phase.FAILED_BY_PARTS
        : view.state() == JobView.State.AWAITING ? Phase.AWAITING : Phase.DUE;
  }

  public boolean isOver() {
    return finals.containsKey("export")
        && finals.containsKey("tree")
        && endedChains.size() == chains;
  }

  /** Lets the workers finish, and returns what was not as the manual says. */
  public List<String> judge(Duration patience) throws InterruptedException {
    chores.close();
    ClusterStats stats = operator.admin().stats(false);
    for (long end = System.nanoTime() + patience.toNanos();
        (stats.unfinished() > 0 || !stats.shardsMissing().isEmpty()) && System.nanoTime() < end;
        stats = operator.admin().stats(false)) {
      Thread.sleep(500);
    }
    List<String> breaches = new ArrayList<>(batches.breaches());
    breaches.addAll(steps.breaches());
    if (!isOver() || stats.unfinished() > 0 || stats.dead() > 0) {
      breaches.add(stats.unfinished() + " jobs are unfinished and " + stats.dead() + " dead");
    }
    // The export, the tree's root, and its inner batches.
    int expected = 2 + TREE.get(0) + TREE.get(0) * TREE.get(1);
    if (finals.size() != expected || finals.values().stream().anyMatch(keys -> keys.size() > 1)) {
      breaches.add(
          expected
              + " final jobs should each have become due once, but there were "
              + finals.values());
    }
    return breaches;
  }

  public int shards() {
    return operator.admin().topology().map().shards().size();
  }

  public String summary() {
    return "%d runs of parts, %d of the export's fan-out, %d final jobs, %d chains ended, %d workers killed"
        .formatted(partRuns.sum(), fanOuts.get(), finals.size(), endedChains.size(), kills.get());
  }

  @Override
  public synchronized void close() {
    chores.shutdownNow();
    workers.forEach(Tidewater::abort);
    operator.abort();
  }
}
