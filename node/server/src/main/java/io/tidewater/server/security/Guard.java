package io.tidewater.server.security;

import io.tidewater.protocol.EnqueueResult;
import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.LeaseToken;
import io.tidewater.protocol.NewJob;
import io.tidewater.protocol.Origin;
import io.tidewater.protocol.Outcome;
import io.tidewater.protocol.access.Right;
import io.tidewater.protocol.access.Token;
import io.tidewater.protocol.access.Tokens;
import io.tidewater.protocol.message.ControlRequest;
import io.tidewater.protocol.message.Link;
import io.tidewater.protocol.message.Message;
import io.tidewater.protocol.message.Refusal;
import io.tidewater.protocol.message.Reply;
import io.tidewater.protocol.message.Request;
import io.tidewater.protocol.message.ShardReply;
import io.tidewater.protocol.message.ShardRequest;
import io.tidewater.protocol.message.WorkerReply;
import io.tidewater.protocol.message.WorkerRequest;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.agrona.collections.Long2ObjectHashMap;

/**
 * Stands between one client and the node, and lets through only what the client's token allows, in
 * both directions. HTTP and SQS requests come this way too. For the thread of one side.
 */
public final class Guard implements Link {
  /** What a client has shown at the door. */
  public static final class Pass {
    private final Token token;
    private final LeaseSeals seals;

    Pass(Token token, LeaseSeals seals) {
      this.token = token;
      this.seals = seals;
    }

    @Override
    public String toString() {
      return token.toString();
    }
  }

  private static final String FORBIDDEN = "forbidden";
  private static final String NOT_ITS_LEASE = " has no work right on the queue of that lease";

  private final Token token;
  private final LeaseSeals seals;
  private final MapScreen map;
  private final long owner;
  private final Link client;
  private final BiConsumer<Link, Message> node;

  /** By request: how to put the answers for its forbidden items back among the others. */
  private final Long2ObjectHashMap<UnaryOperator<Reply>> mends = new Long2ObjectHashMap<>();

  public Guard(Pass pass, Link client, BiConsumer<Link, Message> node) {
    this.token = pass.token;
    this.seals = pass.seals;
    map = new MapScreen(token);
    owner = JobKey.hashOf(token.name());
    this.client = client;
    this.node = node;
  }

  public boolean isAmong(Tokens tokens) {
    return tokens.byName(token.name()).contains(token);
  }

  public void receive(Message message) {
    switch (message) {
      case ShardRequest.Enqueue enqueue -> enqueue(enqueue.ownedBy(owner));
      case ShardRequest.Move move -> move(move);
      case ShardRequest.FollowUp next -> followUp(next);
      case WorkerRequest.Report report ->
          settle(
              report, report.outcomes(), own -> new WorkerRequest.Report(report.requestId(), own));
      case ShardRequest.Settle settle ->
          settle(
              settle,
              settle.outcomes(),
              own ->
                  new ShardRequest.Settle(
                      settle.requestId(), settle.shard(), settle.resent(), own));
      default -> {
        String objection = Rules.objection(token, message);
        if (objection == null) {
          pass(message);
        } else {
          refuse(message, objection);
        }
      }
    }
  }

  private void pass(Message message) {
    node.accept(
        this,
        switch (message) {
          case ShardRequest.Lookup lookup when lookup.queues().isEmpty() ->
              lookup.in(queuesFor(lookup));
          case ControlRequest.FetchMap fetch -> map.anewIfOfAnotherView(fetch);
          case ShardRequest.Sweep sweep -> sweep.ownedBy(owner);
          case WorkerRequest.Subscribe s ->
              s.withBusy(s.busy().stream().filter(this::owns).map(l -> l.withSeal(0)).toList());
          default -> message;
        });
  }

  /** Only a cancel leaves dead letters out. Empty stands for every queue. */
  private List<String> queuesFor(ShardRequest.Lookup lookup) {
    List<String> administered = token.queuesOf(Right.ADMIN).stream().sorted().toList();
    List<String> queues =
        lookup.withDead() || administered.isEmpty() ? token.queuesSeen() : administered;
    return queues.contains(Token.EVERY_QUEUE) ? List.of() : queues;
  }

  private void refuse(Message message, String objection) {
    switch (message) {
      case Request request ->
          client.send(new Refusal.Rejected(request.requestId(), FORBIDDEN, objection));
      case WorkerRequest.Subscribe subscribe ->
          client.send(new Refusal.Rejected(subscribe.subscription(), FORBIDDEN, objection));
      default -> client.close();
    }
  }

  /** A client batches unrelated jobs, so one that is forbidden must not fail the rest. */
  private void enqueue(ShardRequest.Enqueue request) {
    List<NewJob> jobs = request.jobs();
    if (jobs.stream().allMatch(this::mayEnqueue)) {
      node.accept(this, request);
      return;
    }
    // An outbox takes a refusal as proof that no earlier try was saved, which only the shard knows.
    // A token that can enqueue nowhere must not make a shard store anything, so it gets no proof.
    boolean asksShard = !token.queuesOf(Right.PRODUCE).isEmpty();
    var batch =
        new Sieved<>(
            IntStream.range(0, jobs.size()).boxed().toList(),
            i -> mayEnqueue(jobs.get(i)) || (asksShard && isOfOutbox(request, i)));
    long id = request.requestId();
    UnaryOperator<List<EnqueueResult>> complete =
        results -> batch.merge(results, i -> refusalOf(request, i));
    if (batch.kept().isEmpty()) {
      if (IntStream.range(0, jobs.size()).anyMatch(i -> isLasting(request, i))) {
        client.send(new ShardReply.Enqueued(id, complete.apply(List.of())));
      } else {
        refuse(request, String.valueOf(Rules.needToEnqueue(token, jobs.getFirst())));
      }
      return;
    }
    mends.put(
        id,
        reply ->
            reply instanceof ShardReply.Enqueued enqueued
                ? new ShardReply.Enqueued(id, withReasons(jobs, complete.apply(enqueued.results())))
                : reply);
    List<NewJob> kept = batch.positions().mapToObj(jobs::get).toList();
    var forbidden = new BitSet();
    IntStream.range(0, kept.size()).filter(i -> !mayEnqueue(kept.get(i))).forEach(forbidden::set);
    List<Origin> origins = request.origins();
    node.accept(
        this,
        new ShardRequest.Enqueue(
                id,
                request.shard(),
                request.sender(),
                request.floor(),
                batch.positions().mapToLong(i -> request.serials()[i]).toArray(),
                kept,
                origins == null ? null : batch.positions().mapToObj(origins::get).toList())
            .ownedBy(owner)
            .forbidding(forbidden));
  }

  private boolean mayEnqueue(NewJob job) {
    return Rules.needToEnqueue(token, job) == null;
  }

  private static boolean isOfOutbox(ShardRequest.Enqueue request, int i) {
    return isLasting(request, i) || request.originOf(i).row() != null;
  }

  private static boolean isLasting(ShardRequest.Enqueue request, int i) {
    return Origin.isLasting(request.originOf(i).sender());
  }

  private EnqueueResult refusalOf(ShardRequest.Enqueue request, int i) {
    return EnqueueResult.failed(
        isLasting(request, i) ? EnqueueResult.Status.UNKNOWN : EnqueueResult.Status.FORBIDDEN,
        String.valueOf(Rules.needToEnqueue(token, request.jobs().get(i))));
  }

  /** A shard's refusal names neither the token nor the queue. */
  private List<EnqueueResult> withReasons(List<NewJob> jobs, List<EnqueueResult> results) {
    List<EnqueueResult> named = new ArrayList<>(results);
    for (int i = 0; i < named.size(); i++) {
      String reason = Rules.needToEnqueue(token, jobs.get(i));
      if (reason != null && named.get(i).status() == EnqueueResult.Status.FORBIDDEN) {
        named.set(i, EnqueueResult.failed(EnqueueResult.Status.FORBIDDEN, reason));
      }
    }
    return named;
  }

  private void settle(
      Request request, List<Outcome> outcomes, Function<List<Outcome>, Request> narrowed) {
    var batch = new Sieved<>(outcomes, outcome -> owns(outcome.lease()));
    if (batch.kept().isEmpty()) {
      refuse(request, token + NOT_ITS_LEASE);
      return;
    }
    long id = request.requestId();
    if (!batch.isWhole()) {
      mends.put(
          id,
          reply ->
              reply instanceof WorkerReply.Settled settled
                  ? new WorkerReply.Settled(
                      id,
                      batch.merge(settled.results(), Outcome::statusIfForbidden),
                      settled.revisions())
                  : reply);
    }
    List<Outcome> unsealed = batch.kept().stream().map(o -> o.with(o.lease().withSeal(0))).toList();
    node.accept(this, narrowed.apply(unsealed));
  }

  private void move(ShardRequest.Move move) {
    String objection =
        owns(move.lease()) ? Rules.need(token, Right.PRODUCE, move.queue()) : token + NOT_ITS_LEASE;
    if (objection != null) {
      refuse(move, objection);
      return;
    }
    node.accept(
        this,
        new ShardRequest.Move(
            move.requestId(),
            move.shard(),
            move.lease().withSeal(0),
            move.queue(),
            move.headers(),
            move.redrivePolicy()));
  }

  private void followUp(ShardRequest.FollowUp request) {
    LeaseToken lease = request.completion().lease();
    String objection =
        owns(lease)
            ? request.jobs().stream()
                .map(job -> Rules.needToEnqueue(token, job))
                .filter(Objects::nonNull)
                .findFirst()
                .orElse(null)
            : token + NOT_ITS_LEASE;
    if (objection != null) {
      refuse(request, objection);
      return;
    }
    Outcome unsealed = request.completion().with(lease.withSeal(0));
    node.accept(
        this,
        new ShardRequest.FollowUp(request.requestId(), request.shard(), unsealed, request.jobs()));
  }

  private boolean owns(LeaseToken lease) {
    return token.allows(Right.WORK, Token.EVERY_QUEUE)
        || token.queuesOf(Right.WORK).stream().anyMatch(queue -> seals.isOf(lease, queue));
  }

  @Override
  public void send(Message message) {
    client.send(screen(message));
  }

  @Override
  public void send(Message message, Runnable gone) {
    client.send(screen(message), gone);
  }

  private Message screen(Message message) {
    if (!(message instanceof Reply reply)) {
      return message;
    }
    UnaryOperator<Reply> mend = mends.remove(reply.requestId());
    return Screen.apply(token, seals, map, mend == null ? reply : mend.apply(reply));
  }

  @Override
  public long unsentBytes() {
    return client.unsentBytes();
  }

  @Override
  public String address() {
    return client.address();
  }

  @Override
  public void close() {
    client.close();
  }
}
