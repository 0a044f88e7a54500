package io.tidewater.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.log.copy.LogMessage;
import io.tidewater.log.lead.outcomes.Reporter;
import io.tidewater.protocol.EnqueueResult;
import io.tidewater.protocol.JobView;
import io.tidewater.protocol.LeaseToken;
import io.tidewater.protocol.NewJob;
import io.tidewater.protocol.Operation;
import io.tidewater.protocol.Outcome;
import io.tidewater.protocol.Selection;
import io.tidewater.protocol.message.Message;
import io.tidewater.protocol.message.Refusal;
import io.tidewater.protocol.message.Reply;
import io.tidewater.protocol.message.ShardReply;
import io.tidewater.protocol.message.ShardRequest;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Plays producer, dispatcher and operator for jobs of the type "rare" in a cluster of one shard.
 */
final class ShardUser {
  static final long HOUR = 3_600_000;
  static final String BACKUP = "a backup";
  static final Selection ALL = between(0, Long.MAX_VALUE);

  final LogCluster cluster;
  private long serials;

  ShardUser() {
    this(new LogCluster(1, 64_000_000, List.of(1)));
  }

  ShardUser(LogCluster cluster) {
    this.cluster = cluster;
  }

  static Selection between(long fromMillis, long toMillis) {
    return new Selection("", "", fromMillis, toMillis, List.of());
  }

  static NewJob job(String id, String payload, long delayMillis) {
    byte[] bytes = payload.getBytes(StandardCharsets.UTF_8);
    return new NewJob(id, "q", "rare", delayMillis, 0, Map.of(), bytes);
  }

  static String payloadOf(JobView view) {
    return new String(view.job().payload(), StandardCharsets.UTF_8);
  }

  EnqueueResult.Status enqueue(String id, String payload) {
    return cluster.enqueue(job(id, payload, 0));
  }

  EnqueueResult.Status edit(String id, String payload, long delayMillis) {
    return cluster.enqueue(job(id, payload, delayMillis).withOptions(0, true));
  }

  JobView show(String id) {
    return cluster.lookUp(id).getFirst();
  }

  LeaseToken lease(String id) {
    JobView view = show(id);
    return new LeaseToken(
        view.key(),
        view.attempts() + 1,
        1,
        ++serials,
        0,
        null,
        view.job().version(),
        cluster.mark());
  }

  /** As the dispatcher that holds the job. */
  void report(LeaseToken lease, Outcome.Action action, long millis) {
    report(new Outcome(lease, action, "it failed", millis));
  }

  /** Has the lease recorded, though its job has yet to start. */
  void record(LeaseToken lease, long millis) {
    report(new Outcome(lease, Outcome.Action.EXTEND, "", millis, true));
  }

  void report(Outcome outcome) {
    assertThat(verdictOn(outcome)).isEqualTo(Outcome.Status.OK);
  }

  Outcome.Status verdictOn(Outcome outcome) {
    List<Outcome.Status> verdicts = new ArrayList<>();
    cluster
        .host(1)
        .execute(node ->
            Objects.requireNonNull(node.leader)
                .settlement()
                .settle(outcome, Reporter.dispatcher(_ -> true), verdicts::add));
    cluster.world.await("a verdict", () -> !verdicts.isEmpty(), 5_000);
    cluster.world.runFor(5);
    return verdicts.getFirst();
  }

  void run(String id, Outcome.Action action) {
    report(lease(id), action, 0);
  }

  static ShardRequest.Sweep step(Operation operation, Selection selection, byte[] cursor) {
    return new ShardRequest.Sweep(2, 1, operation, selection, false, 1_000, cursor, Long.MAX_VALUE);
  }

  List<ShardReply.Page> pages(Operation operation, Selection selection) {
    List<ShardReply.Page> pages = new ArrayList<>();
    do {
      byte[] cursor = pages.isEmpty() ? new byte[0] : pages.getLast().cursor();
      pages.add((ShardReply.Page) cluster.ask("", _ -> step(operation, selection, cursor)));
    } while (pages.getLast().cursor().length > 0);
    return pages;
  }

  List<JobView> sweep(Operation operation, Selection selection) {
    return pages(operation, selection).stream().flatMap(page -> page.jobs().stream()).toList();
  }

  /** Returns how many letters it skipped. */
  int redriveSalvaged() {
    return pages(Operation.REDRIVE, ALL.onlySalvaged()).stream()
        .mapToInt(page -> Objects.requireNonNullElse(page.skipped(), 0))
        .sum();
  }

  /** Each job and dead letter, as its payload and state. */
  List<String> contents() {
    return sweep(Operation.EXPORT, ALL).stream()
        .filter(view -> view.state() != JobView.State.REMEMBERED)
        .map(view -> payloadOf(view) + " " + view.state())
        .toList();
  }

  /** All that a backup holds. */
  List<JobView> backUp() {
    return Stream.of(Operation.EXPORT, Operation.EXPORT_FINISHED)
        .flatMap(operation -> sweep(operation, ALL).stream())
        .toList();
  }

  /** Closes the cluster meanwhile. */
  void restore(List<JobView> jobs) {
    cluster.closeFor(BACKUP);
    assertThat(send(jobs, BACKUP)).noneMatch(Refusal.class::isInstance);
    cluster.closeFor(null);
  }

  void restore(JobView job) {
    restore(List.of(job));
  }

  void merge(List<JobView> backup) {
    assertThat(send(backup, null)).noneMatch(Refusal.class::isInstance);
  }

  /** One job to a request, as where others lie between them. */
  List<Reply> send(List<JobView> jobs, @Nullable String backup) {
    List<Reply> replies = new ArrayList<>();
    for (JobView job : jobs) {
      long[] serial = {++serials};
      replies.add(
          cluster.ask(
              job.job().id(),
              shard ->
                  new ShardRequest.Restore(
                      serial[0], shard, 9, serial[0], serial, List.of(job), backup)));
    }
    return replies;
  }

  void salvage(JobView... jobs) {
    for (JobView job : jobs) {
      var request = new LogMessage.Salvaged(1, restoring(job));
      cluster.host(1).execute(node -> node.log.receive(1, request));
      cluster.world.runFor(200);
    }
  }

  private ShardRequest.Restore restoring(JobView job) {
    long serial = ++serials;
    return new ShardRequest.Restore(serial, 1, 9, serial, new long[] {serial}, List.of(job));
  }

  /** Sends each before any is committed, and gives the answers in that order. */
  List<Message> race(ShardRequest... requests) {
    cluster.hosts.stream().skip(1).forEach(host -> host.drive().setLatencyMicros(200_000));
    List<List<Message>> replies = new ArrayList<>();
    for (ShardRequest request : requests) {
      List<Message> own = new ArrayList<>();
      replies.add(own);
      cluster.host(1).connect(own::add).send(request);
      cluster.world.runFor(5);
    }
    cluster.world.await("the replies", () -> replies.stream().noneMatch(List::isEmpty), 5_000);
    return replies.stream().map(List::getFirst).toList();
  }
}
