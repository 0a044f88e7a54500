package io.tidewater.gateway.api;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tidewater.client.Receipt;
import io.tidewater.gateway.cluster.Batches;
import io.tidewater.gateway.json.JobReader;
import io.tidewater.protocol.EnqueueResult;
import io.tidewater.protocol.NewJob;
import io.tidewater.protocol.OrderedId;
import io.tidewater.protocol.Origin;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Saves the jobs of one request in order, each slice once the one before it has its results. */
final class JobBatch {
  private static final String UNSENT =
      "this try ended before it came to the job, as earlier ones had no answer in time";

  private final Slices<JobReader.Item> slices;
  private final List<Origin> origins;
  private final BiFunction<List<NewJob>, List<Origin>, CompletableFuture<List<Receipt>>> cluster;
  private final BooleanSupplier isOutOfTime;
  private final List<Receipt> receipts;

  /** The caller will repeat a job whose fate is unknown, so no later slice may go ahead of it. */
  private boolean ended;

  JobBatch(
      Slices<JobReader.Item> slices,
      List<Origin> origins,
      BiFunction<List<NewJob>, List<Origin>, CompletableFuture<List<Receipt>>> cluster,
      BooleanSupplier isOutOfTime) {
    this.slices = slices;
    this.origins = origins;
    this.cluster = cluster;
    this.isOutOfTime = isOutOfTime;
    receipts = new ArrayList<>(slices.size());
  }

  /** The first slice is sent before this returns. Later ones are read by {@code heavyWork}. */
  CompletableFuture<List<Receipt>> save(Executor heavyWork) {
    CompletableFuture<List<Receipt>> saved = saveSlice(slices.next()).thenApply(this::note);
    return slices.hasNext() ? saved.thenComposeAsync(_ -> save(heavyWork), heavyWork) : saved;
  }

  private List<Receipt> note(List<Receipt> more) {
    receipts.addAll(more);
    ended |=
        slices.hasNext()
            && (isOutOfTime.getAsBoolean() || more.stream().anyMatch(JobBatch::isUnknown));
    return receipts;
  }

  private static boolean isUnknown(Receipt receipt) {
    return receipt.result().status() == EnqueueResult.Status.UNKNOWN;
  }

  private CompletableFuture<List<Receipt>> saveSlice(List<JobReader.Item> items) {
    List<Origin> own = origins.subList(receipts.size(), receipts.size() + items.size());
    return Batches.<Integer, Receipt>apply(
        IntStream.range(0, items.size()).boxed().toList(),
        i -> refusalOf(items.get(i), own.get(i)),
        valid -> {
          List<NewJob> jobs = Batches.map(valid, i -> items.get(i).job());
          return ended
              ? completedFuture(Batches.map(jobs, JobBatch::unsent))
              : cluster.apply(jobs, Batches.map(valid, own::get));
        });
  }

  /** An earlier try may have saved it. */
  private static Receipt unsent(NewJob job) {
    return new Receipt(job.id(), Receipt.Status.UNKNOWN, "", "", "unavailable", UNSENT);
  }

  private static @Nullable Receipt refusalOf(JobReader.Item item, Origin origin) {
    String problem = item.problem();
    if (problem == null && OrderedId.isUnnamed(item.job().id()) && !origin.equals(Origin.NONE)) {
      // Each try would get an ID of its own, and so perhaps another shard.
      problem = "id is required for a job that has a sender and a serial";
    }
    return problem == null
        ? null
        : new Receipt(item.job().id(), Receipt.Status.NOT_SAVED, "", "", "invalid", problem);
  }
}
