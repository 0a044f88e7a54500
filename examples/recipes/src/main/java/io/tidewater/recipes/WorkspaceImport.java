package io.tidewater.recipes;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidewater.client.JobRequest;
import io.tidewater.client.Receipt;
import io.tidewater.client.Tidewater;
import io.tidewater.protocol.Priority;
import java.net.URLEncoder;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/** Indexes a workspace's history without holding up new messages or other imports. */
public record WorkspaceImport(Tidewater tidewater) {
  public void posted(String workspace, String message) {
    tidewater.enqueue(indexJob(workspace, message));
  }

  /** Returns once every job is saved. If it throws, call it again. */
  public void importHistory(String workspace, Iterable<String> messages) {
    Queue<CompletableFuture<Receipt>> saving = new ArrayDeque<>();
    for (String message : messages) {
      saving.add(tidewater.enqueueAsync(indexJob(workspace, message).priority(Priority.LOW)));
      if (saving.size() > 5_000) {
        saving.remove().join();
      }
    }
    saving.forEach(CompletableFuture::join);
  }

  private static JobRequest indexJob(String workspace, String message) {
    return JobRequest.of("index", message)
        .queue("search")
        .id(URLEncoder.encode(workspace, UTF_8) + "/" + message)
        .tenant(workspace);
  }
}
