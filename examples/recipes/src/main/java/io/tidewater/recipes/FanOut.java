package io.tidewater.recipes;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidewater.client.JobRequest;
import io.tidewater.client.LeasedJob;
import io.tidewater.client.PolicyEdit;
import io.tidewater.client.Tidewater;
import io.tidewater.client.Worker;
import java.net.URLEncoder;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.springframework.jdbc.core.simple.JdbcClient;

/** A job for each member who is to get a post, and one after them all. See fan-out.sql. */
public record FanOut(Tidewater tidewater, JdbcClient db, Chat chat) {
  /** The application's part. Like any handler, each method may be called again. */
  public interface Chat {
    List<String> audience(String post);

    void deliver(String post, String member);

    void deliveredToAll(String post);
  }

  public void publish(String post) {
    tidewater.enqueue(job("split", post, ""));
  }

  public Worker startWorker() {
    tidewater.admin().changePolicy("posts", "*", new PolicyEdit().remember(Duration.ofDays(2)));
    return tidewater
        .worker("posts")
        .on("split", job -> split(postOf(job)))
        .on("deliver", job -> deliver(postOf(job), job.text()))
        .on("finish", job -> chat.deliveredToAll(postOf(job)))
        .start();
  }

  private void split(String post) {
    // Every row is there before the first job. A retry keeps the first attempt's audience.
    db.sql(
            """
            INSERT INTO deliveries SELECT :post, unnest(:members)
            WHERE NOT EXISTS (SELECT FROM deliveries WHERE post = :post)
            """)
        .param("post", post)
        .param("members", chat.audience(post).toArray(String[]::new))
        .update();
    db.sql("SELECT member FROM deliveries WHERE post = ? AND NOT done")
        .param(post)
        .query((row, number) -> tidewater.enqueueAsync(job("deliver", post, row.getString(1))))
        .list()
        .forEach(CompletableFuture::join);
    finishIfDone(post);
  }

  private void deliver(String post, String member) {
    chat.deliver(post, member);
    // This commits before the check, or the last two jobs could each see the other as not done.
    db.sql("UPDATE deliveries SET done = true WHERE post = ? AND member = ?")
        .params(post, member)
        .update();
    finishIfDone(post);
  }

  private void finishIfDone(String post) {
    String noneLeft = "SELECT NOT EXISTS (SELECT FROM deliveries WHERE post = ? AND NOT done)";
    if (db.sql(noneLeft).param(post).query(Boolean.class).single()) {
      tidewater.enqueue(job("finish", post, ""));
    }
  }

  private static JobRequest job(String type, String post, String member) {
    return JobRequest.of(type, member)
        .queue("posts")
        .id(type + "/" + URLEncoder.encode(post, UTF_8) + "/" + member)
        .tenant(post);
  }

  private static String postOf(LeasedJob job) {
    return job.tenant().orElseThrow();
  }
}
