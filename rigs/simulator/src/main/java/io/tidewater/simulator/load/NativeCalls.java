package io.tidewater.simulator.load;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import io.tidewater.client.core.Caller;
import io.tidewater.client.core.ClientCore;
import io.tidewater.client.core.Demand;
import io.tidewater.client.core.Failure;
import io.tidewater.client.core.Sweep;
import io.tidewater.model.history.Answer;
import io.tidewater.model.history.Call;
import io.tidewater.model.history.Cargo;
import io.tidewater.model.history.Name;
import io.tidewater.model.history.Standing;
import io.tidewater.protocol.Delivery;
import io.tidewater.protocol.EnqueueResult;
import io.tidewater.protocol.Job;
import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.JobPage;
import io.tidewater.protocol.JobView;
import io.tidewater.protocol.LeaseToken;
import io.tidewater.protocol.Limit;
import io.tidewater.protocol.NewJob;
import io.tidewater.protocol.Operation;
import io.tidewater.protocol.OrderedId;
import io.tidewater.protocol.Outcome;
import io.tidewater.protocol.Policy;
import io.tidewater.protocol.PolicyChange;
import io.tidewater.protocol.Priority;
import io.tidewater.protocol.Selection;
import io.tidewater.protocol.TypeName;
import io.tidewater.protocol.WorkerTag;
import io.tidewater.protocol.message.ControlReply;
import io.tidewater.protocol.message.ControlRequest;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Makes the model's calls with the Java client's core, and puts the replies in its terms. */
public final class NativeCalls {
  /** The queue of the jobs that push a script's out of memory. */
  public static final String FILLER = "filler";

  private static final String ALIAS = "alias";

  private NativeCalls() {}

  /** Unless there has been a fault, a call that gets no definite answer fails. */
  static CompletableFuture<Answer> answerOf(
      Call call, CompletableFuture<Answer> sent, BooleanSupplier hadFault) {
    return sent.handle((answer, thrown) -> {
      Failure failure = thrown == null ? null : Failure.of(thrown);
      // A move says only whether its last try moved the job.
      boolean inDoubt =
          failure != null
              ? failure.mayBeDone() || failure.code().equals(Failure.UNAVAILABLE)
              : call instanceof Call.Forward && answer instanceof Answer.Stale;
      if (inDoubt && hadFault.getAsBoolean()) {
        return new Answer.Unknown();
      }
      if (failure != null && failure.code().equals(Failure.QUOTA_EXHAUSTED)) {
        return inDoubt || !(call instanceof Call.Enqueue)
            ? new Answer.Unknown()
            : new Answer.NoRoom();
      }
      if (thrown != null) {
        throw new CompletionException(thrown);
      }
      return answer;
    });
  }

  public static CompletableFuture<Answer> send(ClientCore core, Call any) {
    return switch (any) {
      case Call.Enqueue call -> enqueue(core, call);
      case Call.Poll call ->
          core.poll(demandOf(call), call.waitMillis())
              .jobs()
              .thenApply(
                  jobs -> new Answer.Offers(jobs.stream().map(NativeCalls::offerOf).toList()));
      case Call.Report call ->
          core.report(outcomeOf(call))
              .thenApply(
                  status -> status == Outcome.Status.OK ? new Answer.Ok() : new Answer.Stale());
      case Call.Forward(var offer, Name copy) ->
          core.move(LeaseToken.parse(offer.token()), copy.queue(), headersOfCopy(offer, copy), null)
              .thenApply(moved -> moved ? new Answer.Ok() : new Answer.Stale());
      case Call.LookUp(Name name, long waitMillis) ->
          core.lookUp(name.queue(), idOf(name), null, waitMillis, Caller.PATIENT)
              .thenApply(job -> jobsOf(job.stream()));
      case Call.Cancel(Name name, String key) ->
          core.cancel(
                  name.queue(), idOf(name), key == null ? null : JobKey.parse(key), Caller.PATIENT)
              .thenApply(job -> new Answer.Count(job.stream().count()));
      case Call.Bulk call ->
          sweep(
                  core,
                  sweepOf(Operation.valueOf(call.sweep().name()), call.filter(), call.dryRun()),
                  null)
              .thenApply(page -> new Answer.Count(page.count()));
      case Call.Listing call -> {
        Operation list = call.dead() ? Operation.LIST_DEAD : Operation.LIST_WAITING;
        yield sweep(core, sweepOf(list, call.filter(), false), null)
            .thenApply(page -> jobsOf(page.jobs().stream()));
      }
      case Call.Statistic call ->
          core.control(id -> new ControlRequest.GetStats(id, true, true))
              .thenApply(reply -> figureOf(call, (ControlReply.Stats) reply));
      case Call.SetPolicy call -> {
        TypeName name = new TypeName(call.queue(), call.type());
        yield core.control(id -> new ControlRequest.ChangePolicy(id, name, changeOf(call)))
            .thenApply(_ -> new Answer.Ok());
      }
      case Call.SetLimit(String name, int concurrency) ->
          core.control(id -> new ControlRequest.PutLimit(id, name, new Limit(0, concurrency)))
              .thenApply(_ -> new Answer.Ok());
      case Call.Disturb _, Call.SlowReads _, Call.FindQueue _ ->
          throw new IllegalArgumentException("no request: " + any);
    };
  }

  /** All pages as one. They are short, so that cursors come into play. */
  public static CompletableFuture<JobPage> sweep(
      ClientCore core, Sweep sweep, @Nullable String cursor) {
    int limit = sweep.selection().queue().equals(FILLER) ? 1_000 : 2;
    return core.sweep(sweep, limit, cursor)
        .thenCompose(page ->
            page.cursor() == null
                ? CompletableFuture.completedFuture(page)
                : sweep(core, sweep, page.cursor()).thenApply(rest -> join(page, rest)));
  }

  private static JobPage join(JobPage first, JobPage rest) {
    List<JobView> jobs = Stream.concat(first.jobs().stream(), rest.jobs().stream()).toList();
    return new JobPage(first.count() + rest.count(), jobs, null);
  }

  private static CompletableFuture<Answer> enqueue(ClientCore core, Call.Enqueue call) {
    CompletableFuture<Answer> answer = new CompletableFuture<>();
    core.enqueue(
        new NewJob(
                idOf(call.name()),
                call.name().queue(),
                call.type(),
                call.delayMillis(),
                0,
                Cargo.headersOf(call.payload()),
                call.payload().getBytes(UTF_8))
            .withOptions(requireNonNullElse(call.expiresInMillis(), 0L), call.runAgain())
            .with(standingOf(call)),
        new ClientCore.EnqueueListener() {
          @Override
          public void saved(String id, EnqueueResult result) {
            boolean saved = result.status() == EnqueueResult.Status.SAVED;
            answer.complete(saved ? new Answer.Saved() : new Answer.Duplicate(result.type()));
          }

          @Override
          public void failed(String id, Failure failure) {
            if (failure.code().equals(Failure.INVALID)) {
              answer.complete(new Answer.Invalid());
            } else {
              answer.completeExceptionally(failure);
            }
          }
        });
    return answer;
  }

  static Demand demandOf(Call.Poll call) {
    return new Demand(
        call.queue(),
        call.type() == null ? List.of() : List.of(call.type()),
        call.max(),
        requireNonNullElse(call.leaseMillis(), 0L),
        call.taker() == Call.Taker.RECEIVER,
        call.worker() == null
            ? null
            : WorkerTag.ofPoller(call.queue(), call.worker(), "", call.max()));
  }

  static Outcome outcomeOf(Call.Report call) {
    if (call.action() == Call.Action.COMPLETE) {
      return Outcome.of(LeaseToken.parse(call.offer().token()), Outcome.Action.COMPLETE)
          .withResult(call.text().isEmpty() ? null : call.text().getBytes(UTF_8));
    }
    return new Outcome(
        LeaseToken.parse(call.offer().token()),
        call.action() == Call.Action.BURY
            ? Outcome.Action.FAIL_PERMANENTLY
            : Outcome.Action.valueOf(call.action().name()),
        call.text(),
        requireNonNullElse(call.millis(), Outcome.BY_POLICY));
  }

  private static Sweep sweepOf(Operation operation, Call.Filter filter, boolean dryRun) {
    List<String> keys = requireNonNullElse(filter.keys(), List.of());
    Selection selection =
        new Selection(
                requireNonNullElse(filter.queue(), ""),
                requireNonNullElse(filter.type(), ""),
                filter.fromMillis(),
                filter.toMillis(),
                keys.stream().map(JobKey::parse).toList())
            .ofTenant(filter.tenant());
    return new Sweep(operation, selection, dryRun);
  }

  private static PolicyChange changeOf(Call.SetPolicy call) {
    List<Long> value = requireNonNullElse(call.value(), List.of());
    long number = value.isEmpty() ? 0 : value.getFirst();
    Policy none = Policy.EMPTY;
    Map.Entry<PolicyChange.Field, Policy> set =
        switch (call.field()) {
          case RETRY -> Map.entry(PolicyChange.Field.RETRY_MS, none.withRetries(value));
          case LEASE -> Map.entry(PolicyChange.Field.LEASE_MS, none.withLease(number));
          case REMEMBER -> Map.entry(PolicyChange.Field.REMEMBER_MS, none.withRemember(number));
          case EXPIRES -> Map.entry(PolicyChange.Field.EXPIRES_IN_MS, none.withExpiry(number));
          case KEEP_DEAD -> Map.entry(PolicyChange.Field.KEEP_DEAD_MS, none.withKeepDead(number));
          case KEEP_FINISHED ->
              Map.entry(PolicyChange.Field.KEEP_FINISHED_MS, none.withKeepFinished(number));
          case PAUSED -> Map.entry(PolicyChange.Field.PAUSED, none.withPaused(number > 0));
          case CONCURRENCY ->
              Map.entry(PolicyChange.Field.CONCURRENCY, none.withConcurrency((int) number));
          case KEY_CONCURRENCY ->
              Map.entry(PolicyChange.Field.KEY_CONCURRENCY, none.withKeyConcurrency((int) number));
          case RATE -> Map.entry(PolicyChange.Field.RATE_PER_S, none.withRate((double) number));
          case LIMIT -> Map.entry(PolicyChange.Field.LIMIT, none.withLimit(call.sharedLimit()));
        };
    return new PolicyChange(call.value() == null ? none : set.getValue(), List.of(set.getKey()));
  }

  private static Answer figureOf(Call.Statistic call, ControlReply.Stats reply) {
    if (!reply.stats().shardsMissing().isEmpty()) {
      return new Answer.Unknown();
    }
    return new Answer.Count(
        reply.stats().logTypes().stream()
            .filter(type -> type.name().equals(new TypeName(call.queue(), call.type())))
            .mapToLong(type -> call.figure() == Call.Figure.DEAD ? type.dead() : type.unfinished())
            .sum());
  }

  static Answer.Offer offerOf(Delivery delivery) {
    Job job = delivery.job();
    LeaseToken lease = delivery.lease();
    return new Answer.Offer(
        nameOf(job),
        job.type(),
        payloadOf(job),
        lease.attempt(),
        lease.key().toString(),
        delivery.leaseMillis(),
        lease.toString(),
        standingOf(job),
        job.sequence());
  }

  private static Answer jobsOf(Stream<JobView> views) {
    return new Answer.Jobs(
        views
            .map(view ->
                new Answer.View(
                    nameOf(view.job()),
                    view.job().type(),
                    view.end() == null
                        ? payloadOf(view.job())
                        : new String(requireNonNullElse(view.end().result(), new byte[0]), UTF_8),
                    view.key().toString(),
                    view.isBlocked()
                        ? Answer.Shown.BLOCKED
                        : Answer.Shown.valueOf(view.state().name()),
                    view.attempts(),
                    view.atMillis(),
                    view.lastError(),
                    standingOf(view.job()),
                    behindOf(view),
                    view.end() == null || view.end().run() == null
                        ? null
                        : view.end().run().worker()))
            .toList());
  }

  private static String payloadOf(Job job) {
    return Cargo.checked(new String(job.payload(), UTF_8), job.headers());
  }

  private static io.tidewater.protocol.@Nullable Standing standingOf(Call.Enqueue call) {
    Priority priority = Objects.requireNonNull(Priority.ofWord(call.standing().priority()));
    return io.tidewater.protocol.Standing.of(call.standing().tenant(), priority);
  }

  private static Standing standingOf(Job job) {
    return new Standing(job.tenant(), job.priority().word());
  }

  private static Name nameOf(Job job) {
    Name name = nameOf(job.queue(), job.id());
    return new Name(name.queue(), job.headers().getOrDefault(ALIAS, name.id()), name.orderKey());
  }

  private static Name nameOf(String queue, String id) {
    OrderedId ordered = OrderedId.parse(id);
    return ordered == null ? new Name(queue, id) : new Name(queue, ordered.name(), ordered.key());
  }

  /** Null too for the copy of a moved job, whose alias only its own headers have. */
  private static @Nullable Name behindOf(JobView view) {
    Name name = view.behind() == null ? null : nameOf(view.job().queue(), view.behind());
    return name == null || name.id().isEmpty() || name.id().contains(":") ? null : name;
  }

  private static String idOf(Name name) {
    return OrderedId.whole(name.orderKey(), name.id());
  }

  private static Map<String, String> headersOfCopy(Answer.Offer offer, Name copy) {
    Map<String, String> headers = new HashMap<>(Cargo.headersOf(offer.payload()));
    headers.put(ALIAS, copy.id());
    return headers;
  }
}
