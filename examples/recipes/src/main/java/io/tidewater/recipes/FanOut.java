package io.tidewater.recipes;

import io.tidewater.client.BatchWriter;
import io.tidewater.client.JobRequest;
import io.tidewater.client.LeasedJob;
import io.tidewater.client.PolicyEdit;
import io.tidewater.client.Tidewater;
import io.tidewater.client.Worker;
import java.time.Duration;
import java.util.List;

/** A job for each member who is to get a post, and one after them all. */
public record FanOut(Tidewater tidewater, Chat chat) {
  /** The application's part. Like any handler, each method may be called again. */
  public interface Chat {
    List<String> audience(String post);

    void deliver(String post, String member);

    void deliveredToAll(String post);
  }

  public void publish(String post) {
    tidewater.enqueue(job("publish", post, "").id("publish/" + post));
  }

  public Worker startWorker() {
    tidewater.admin().changePolicy("posts", "*", new PolicyEdit().remember(Duration.ofDays(2)));
    return tidewater
        .worker("posts")
        .on("publish", this::chooseAudience)
        .on("split", job -> split(postOf(job), job.text().lines().toList()))
        .on("deliver", job -> chat.deliver(postOf(job), job.text()))
        .on("finish", job -> chat.deliveredToAll(postOf(job)))
        .start();
  }

  /** A follow-up is made once, so every run of the split has the same members in the same order. */
  private void chooseAudience(LeasedJob job) {
    job.thenEnqueue(job("split", postOf(job), String.join("\n", chat.audience(postOf(job)))));
  }

  private void split(String post, List<String> members) {
    BatchWriter batch = tidewater.batch(job("finish", post, "").id("finish/" + post));
    members.forEach(member -> batch.add(job("deliver", post, member)));
    batch.finish();
  }

  private static JobRequest job(String type, String post, String payload) {
    return JobRequest.of(type, payload).queue("posts").tenant(post);
  }

  private static String postOf(LeasedJob job) {
    return job.tenant().orElseThrow();
  }
}
