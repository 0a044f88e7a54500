package io.tidewater.acceptance.controls;

import io.tidewater.client.Admin;
import io.tidewater.client.BulkOperation;
import io.tidewater.client.PolicyEdit;
import io.tidewater.client.Selections;
import io.tidewater.protocol.JobKey;
import java.time.Duration;
import java.time.Instant;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** The controls through the Java client. */
record JavaOperator(Admin admin) implements Operator {
  @Override
  public long run(Order order) throws InterruptedException {
    var selection =
        Selections.between(
            Selections.type(order.queue(), order.type()),
            Instant.EPOCH,
            Instant.ofEpochMilli(order.untilMillis() > 0 ? order.untilMillis() : Long.MAX_VALUE));
    BulkOperation bulk =
        switch (order.bulk()) {
          case PURGE -> admin.purge(selection);
          case RETRY_NOW -> admin.retryNow(selection);
          case REDRIVE -> admin.redrive(selection);
          case DELETE_DEAD -> admin.deleteDead(selection);
        };
    CompletableFuture<Long> count =
        bulk.dryRun(order.dryRun())
            .rate(order.rate() > 0 ? order.rate() : Double.POSITIVE_INFINITY)
            .start();
    if (order.stopAfterMillis() > 0) {
      Thread.sleep(order.stopAfterMillis());
      bulk.stop();
    }
    return count.join();
  }

  @Override
  public boolean lookUp(String id, boolean cancel) {
    return (cancel ? admin.cancel(id) : admin.lookUp(id)).isPresent();
  }

  @Override
  public long listDead(String queue, String type, int limit) {
    Set<JobKey> keys = new HashSet<>();
    String cursor = null;
    do {
      var page =
          admin.listDead(
              Selections.type(queue, type), Math.min(1_000, limit - keys.size()), cursor);
      page.jobs().forEach(job -> keys.add(job.key()));
      cursor = page.cursor();
    } while (cursor != null && keys.size() < limit);
    return keys.size();
  }

  @Override
  public void setPolicy(String queue, String type, String field, long value) {
    PolicyEdit edit = new PolicyEdit();
    admin.changePolicy(
        queue,
        type,
        switch (field) {
          case "paused" -> edit.paused(value == 1);
          case "rate_per_s" -> edit.rate((double) value);
          case "concurrency" -> edit.concurrency((int) value);
          case "weight" -> edit.weight((double) value);
          case "remember_ms" -> edit.remember(Duration.ofMillis(value));
          default -> edit.queueQuotaBytes(value);
        });
  }

  @Override
  public String toString() {
    return "Java";
  }
}
