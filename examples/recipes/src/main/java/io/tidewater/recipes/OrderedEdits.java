package io.tidewater.recipes;

import io.tidewater.client.JobRequest;
import io.tidewater.client.LeasedJob;
import io.tidewater.client.Tidewater;
import io.tidewater.client.Worker;
import org.springframework.jdbc.core.simple.JdbcClient;

/** Indexes the edits of each message in order. The table is in ordered-edits.sql. */
public record OrderedEdits(Tidewater tidewater, JdbcClient db) {
  public void edited(String message, String body) {
    tidewater.enqueue(JobRequest.of("index", body).queue("edits").orderKey(message));
  }

  public Worker startWorker() {
    return tidewater.worker("edits").on("index", this::index).start();
  }

  void index(LeasedJob job) {
    db.sql(
            """
            INSERT INTO search_index VALUES (?, ?, ?)
            ON CONFLICT (message) DO UPDATE SET body = excluded.body, sequence = excluded.sequence
            WHERE search_index.sequence < excluded.sequence
            """)
        .params(job.orderKey().orElseThrow(), job.text(), job.sequence().orElseThrow())
        .update();
  }
}
