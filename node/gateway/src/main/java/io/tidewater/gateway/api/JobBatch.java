package io.tidewater.gateway.api;

import io.tidewater.client.Receipt;
import io.tidewater.gateway.cluster.Batches;
import io.tidewater.gateway.json.JobReader;
import io.tidewater.protocol.EnqueueResult;
import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.NewJob;
import io.tidewater.protocol.OrderedId;
import io.tidewater.protocol.Origin;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Saves the jobs of one request in order, each slice once the one before it has its results. */
final class JobBatch {
  private static final String UNSENT =
      "this try ended before it came to the job, as earlier ones had no answer in time";

  private final Slices<JobReader.Item> slices;
  private final List<Origin> origins;
  private final boolean isShortLived;
  private final BiFunction<List<NewJob>, List<Origin>, CompletableFuture<List<Receipt>>> cluster;
  private final Function<JobReader.Count, CompletableFuture<Receipt>> counts;
  private final BooleanSupplier isOutOfTime;
  private final List<Receipt> receipts;

  /** The caller will repeat an unknown job, so none with its ID or order key may go ahead of it. */
  private final Set<Long> unknownHashes = new HashSet<>();

  private boolean ended;

  JobBatch(
      Slices<JobReader.Item> slices,
      List<Origin> origins,
      boolean isShortLived,
      BiFunction<List<NewJob>, List<Origin>, CompletableFuture<List<Receipt>>> cluster,
      Function<JobReader.Count, CompletableFuture<Receipt>> counts,
      BooleanSupplier isOutOfTime) {
    this.counts = counts;
    this.slices = slices;
    this.origins = origins;
    this.isShortLived = isShortLived;
    this.cluster = cluster;
    this.isOutOfTime = isOutOfTime;
    receipts = new ArrayList<>(slices.size());
  }

  /** The first slice is sent before this returns. Later ones are read by {@code heavyWork}. */
  CompletableFuture<List<Receipt>> save(Executor heavyWork) {
    List<JobReader.Item> items = slices.next();
    CompletableFuture<List<Receipt>> saved =
        withCounts(items, saveSlice(items)).thenApply(this::note);
    return slices.hasNext() ? saved.thenComposeAsync(_ -> save(heavyWork), heavyWork) : saved;
  }

  /** A count is no valid job. Its own result takes the place of that refusal. */
  private CompletableFuture<List<Receipt>> withCounts(
      List<JobReader.Item> items, CompletableFuture<List<Receipt>> ofJobs) {
    CompletableFuture<List<Receipt>> all = ofJobs;
    for (int i = 0; i < items.size(); i++) {
      JobReader.Count count = items.get(i).count();
      int place = i;
      if (count != null) {
        all =
            all.thenCombine(
                counts.apply(count),
                (results, own) -> {
                  results.set(place, own);
                  return results;
                });
      }
    }
    return all;
  }

  private List<Receipt> note(List<Receipt> more) {
    receipts.addAll(more);
    if (slices.hasNext()) {
      ended |= isOutOfTime.getAsBoolean();
      more.stream()
          .filter(JobBatch::isUnknown)
          .forEach(receipt -> unknownHashes.add(JobKey.hashOf(receipt.id())));
    }
    return receipts;
  }

  private static boolean isUnknown(Receipt receipt) {
    return receipt.result().status() == EnqueueResult.Status.UNKNOWN;
  }

  private CompletableFuture<List<Receipt>> saveSlice(List<JobReader.Item> items) {
    List<Origin> own = origins.subList(receipts.size(), receipts.size() + items.size());
    return Batches.<Integer, Receipt>apply(
        IntStream.range(0, items.size()).boxed().toList(),
        i -> answerWithoutSending(items.get(i), own.get(i)),
        valid -> {
          List<NewJob> jobs = Batches.map(valid, i -> items.get(i).job());
          return cluster.apply(
              jobs, Batches.map(valid, i -> originOf(items.get(i).job(), own.get(i))));
        });
  }

  private @Nullable Receipt answerWithoutSending(JobReader.Item item, Origin origin) {
    Receipt refusal = refusalOf(item, origin);
    if (refusal != null) {
      return refusal;
    }
    boolean followsUnknown =
        !unknownHashes.isEmpty() && unknownHashes.contains(JobKey.hashOf(item.job().id()));
    return ended || followsUnknown ? unsent(item.job()) : null;
  }

  /** Only a sender's mark can keep the handle that a final job's resend must get. */
  private Origin originOf(NewJob job, Origin numbered) {
    return isShortLived && job.awaits() == null ? Origins.asCall(numbered) : numbered;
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
