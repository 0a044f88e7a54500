package io.tidewater.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import io.tidewater.client.JobRequest;
import io.tidewater.client.Receipt;
import io.tidewater.client.Tidewater;
import io.tidewater.client.TidewaterException;
import io.tidewater.model.history.Answer;
import io.tidewater.model.history.Call;
import io.tidewater.model.history.Cargo;
import io.tidewater.model.history.Name;
import io.tidewater.model.history.Standing;
import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.JobView;
import io.tidewater.protocol.Operation;
import io.tidewater.protocol.OrderedId;
import io.tidewater.protocol.Priority;
import io.tidewater.protocol.Selection;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;

/** Enqueues, looks up, cancels and makes bulk changes with the Java client's public API. */
record JavaCalls(Tidewater client, RealDoor.Calls others) implements RealDoor.Calls {
  @Override
  public Answer make(Call any) throws IOException, InterruptedException {
    try {
      return switch (any) {
        case Call.Enqueue call -> enqueue(call);
        case Call.LookUp(Name name, long waitMillis) ->
            new Answer.Jobs(
                client
                    .admin()
                    .lookUp(name.queue(), idOf(name), Duration.ofMillis(waitMillis))
                    .stream()
                    .map(JavaCalls::viewOf)
                    .toList());
        case Call.Cancel(Name name, String key) ->
            new Answer.Count(
                client
                    .admin()
                    .cancel(name.queue(), idOf(name), key == null ? null : JobKey.parse(key))
                    .stream()
                    .count());
        case Call.Bulk(var sweep, var filter, boolean dryRun) ->
            new Answer.Count(
                client
                    .admin()
                    .async()
                    .bulk(Operation.valueOf(sweep.name()), selectionOf(filter))
                    .dryRun(dryRun)
                    .run());
        default -> others.make(any);
      };
    } catch (TidewaterException.Unknown e) {
      throw new IOException(e);
    }
  }

  private Answer enqueue(Call.Enqueue call) {
    JobRequest job =
        JobRequest.of(call.type(), call.payload())
            .queue(call.name().queue())
            .id(idOf(call.name()))
            .delay(Duration.ofMillis(call.delayMillis()))
            .priority(Objects.requireNonNull(Priority.ofWord(call.standing().priority())));
    for (var header : Cargo.headersOf(call.payload()).entrySet()) {
      job = job.header(header.getKey(), header.getValue());
    }
    if (call.standing().tenant() != null) {
      job = job.tenant(call.standing().tenant());
    }
    if (call.expiresInMillis() != null) {
      job = job.expiresIn(Duration.ofMillis(call.expiresInMillis()));
    }
    try {
      Receipt receipt = client.enqueue(call.runAgain() ? job.runAgainIfRunning() : job);
      return receipt.status() == Receipt.Status.SAVED
          ? new Answer.Saved()
          : new Answer.Duplicate(receipt.type());
    } catch (TidewaterException.NotDone e) {
      return new Answer.Invalid();
    }
  }

  private static Selection selectionOf(Call.Filter filter) {
    List<String> keys = requireNonNullElse(filter.keys(), List.of());
    return new Selection(
            requireNonNullElse(filter.queue(), ""),
            requireNonNullElse(filter.type(), ""),
            filter.fromMillis(),
            filter.toMillis(),
            keys.stream().map(JobKey::parse).toList())
        .ofTenant(filter.tenant());
  }

  private static Answer.View viewOf(JobView view) {
    return new Answer.View(
        nameOf(view.job().queue(), view.job().id()),
        view.job().type(),
        view.end() == null
            ? Cargo.checked(new String(view.job().payload(), UTF_8), view.job().headers())
            : new String(requireNonNullElse(view.end().result(), new byte[0]), UTF_8),
        view.key().toString(),
        view.isBlocked() ? Answer.Shown.BLOCKED : Answer.Shown.valueOf(view.state().name()),
        view.attempts(),
        view.atMillis(),
        view.lastError(),
        new Standing(view.job().tenant(), view.job().priority().word()),
        view.behind() == null || view.behind().isEmpty()
            ? null
            : nameOf(view.job().queue(), view.behind()),
        view.end() == null || view.end().run() == null ? null : view.end().run().worker());
  }

  private static String idOf(Name name) {
    return OrderedId.whole(name.orderKey(), name.id());
  }

  static Name nameOf(String queue, String id) {
    OrderedId ordered = OrderedId.parse(id);
    return ordered == null ? new Name(queue, id) : new Name(queue, ordered.name(), ordered.key());
  }
}
