package io.tidewater.chaos.load;

import io.tidewater.chaos.history.Event.Action;
import io.tidewater.chaos.history.Event.Answer;
import io.tidewater.chaos.history.Event.Copy;
import io.tidewater.chaos.history.Event.Status;
import io.tidewater.chaos.history.Event.Via;
import io.tidewater.chaos.history.Kind;
import io.tidewater.client.JobRequest;
import io.tidewater.client.Receipt;
import io.tidewater.client.Selections;
import io.tidewater.client.Tidewater;
import io.tidewater.client.TidewaterException;
import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.JobPage;
import io.tidewater.protocol.JobView;
import io.tidewater.protocol.LeaseToken;
import io.tidewater.protocol.OrderedId;
import io.tidewater.protocol.Outcome;
import io.tidewater.protocol.Selection;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The Java client, with leases taken by hand. */
record JavaPort(Tidewater client) implements Port.ById {
  @Override
  public Via via() {
    return Via.JAVA;
  }

  @Override
  public Reply enqueue(Job job) {
    JobRequest request =
        JobRequest.of(job.kind().type(), job.payload())
            .queue(job.queue())
            .header(Payloads.HEADER, job.header())
            .priority(job.rank().priority())
            .delay(Duration.ofMillis(job.delayMillis()));
    request = job.rank().tenant() == null ? request : request.tenant(job.rank().tenant());
    request = job.rank().orderKey() == null ? request : request.orderKey(job.rank().orderKey());
    if (job.kind() == Kind.EXPIRING) {
      request = request.expiresIn(Duration.ofMillis(Kind.EXPIRY_MILLIS));
    } else if (job.kind() == Kind.EDITED) {
      request = request.runAgainIfRunning();
    }
    Receipt receipt =
        client.submit((job.id().isEmpty() ? request : request.id(job.id())).toNewJob()).join();
    Answer answer =
        switch (receipt.status()) {
          case SAVED -> Answer.SAVED;
          case DUPLICATE -> Answer.DUPLICATE;
          case UNKNOWN -> Answer.UNKNOWN;
          case NOT_SAVED ->
              receipt.code().equals("quota_exhausted") ? Answer.QUOTA : Answer.INVALID;
        };
    return new Reply(receipt.id(), answer, receipt.code());
  }

  @Override
  public List<Lease> lease(String queue) throws IOException {
    return call(() -> client.leases().lease(queue, List.of(), LEASES_MAX, 300, 0).jobs().join())
        .stream()
        .map(each ->
            new Lease(
                each.lease().toString(),
                copy(each.lease().key(), each.job()),
                each.job().type(),
                each.lease().attempt(),
                each.leaseMillis(),
                new Rank(
                    OrderedId.keyOf(each.job().id()), each.job().tenant(), each.job().priority()),
                Objects.requireNonNullElse(each.job().sequence(), 0L)))
        .toList();
  }

  @Override
  public Status report(String queue, String token, Action action, long millis) throws IOException {
    Outcome outcome =
        new Outcome(
            LeaseToken.parse(token),
            Outcome.Action.valueOf(action.name()),
            "planned",
            action == Action.EXTEND || (action == Action.RELEASE && millis > 0)
                ? millis
                : Outcome.BY_POLICY);
    return Status.valueOf(
        call(() -> client.leases().report(List.of(outcome)).join()).getFirst().name());
  }

  @Override
  public Optional<Found> lookUp(String id) throws IOException {
    return call(() -> client.admin().lookUp(Twins.queue(id), Twins.sent(id))).map(JavaPort::found);
  }

  @Override
  public Optional<Found> cancel(String id) throws IOException {
    return call(() -> client.admin().cancel(Twins.queue(id), Twins.sent(id))).map(JavaPort::found);
  }

  static Found found(JobView view) {
    return new Found(
        copy(view.key(), view.job()),
        view.state() == JobView.State.DEAD,
        view.attempts(),
        view.lastError(),
        view.state() == JobView.State.LEASED ? view.atMillis() : 0);
  }

  static List<Found> listAll(Function<@Nullable String, JobPage> pages) {
    List<Found> jobs = new ArrayList<>();
    String cursor = null;
    do {
      JobPage page = pages.apply(cursor);
      page.jobs().forEach(view -> jobs.add(found(view)));
      cursor = page.cursor();
    } while (cursor != null);
    return jobs;
  }

  static Selection only(Copy job) {
    return Selections.keys(List.of(JobKey.parse(job.key())));
  }

  static <T> T call(Supplier<T> call) throws IOException {
    try {
      return call.get();
    } catch (TidewaterException | CompletionException e) {
      throw new IOException(e);
    }
  }

  private static Copy copy(JobKey key, io.tidewater.protocol.Job job) {
    return Payloads.copy(
        job.id(),
        key.toString(),
        job.queue(),
        job.type(),
        job.headers().getOrDefault(Payloads.HEADER, ""),
        job.payload());
  }
}
