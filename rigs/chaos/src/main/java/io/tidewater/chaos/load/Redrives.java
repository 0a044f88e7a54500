package io.tidewater.chaos.load;

import io.tidewater.chaos.history.Event.Action;
import io.tidewater.chaos.history.Event.Received;
import io.tidewater.chaos.history.Event.Undeliverable;
import io.tidewater.chaos.history.Recorder;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import tools.jackson.databind.JsonNode;

/** SQS messages that are always handed back, so that a RedrivePolicy moves them to a target. */
final class Redrives {
  private static final int RECEIVES_MAX = 2;
  private static final long PATIENCE_MICROS = 60_000_000;

  private final SqsPort sqs;
  private final String source;
  private final String target;
  private final Recorder history;
  private final Tasks sender;
  private final Tasks receivers;
  private final AtomicLong messages = new AtomicLong();
  private final Set<Long> accepted = ConcurrentHashMap.newKeySet();
  private final Set<Long> moved = ConcurrentHashMap.newKeySet();

  Redrives(SqsPort sqs, String queuePrefix, Recorder history) {
    this.sqs = sqs;
    this.history = history;
    source = queuePrefix + "-source";
    target = queuePrefix + "-target";
    sender = new Tasks(history);
    receivers = new Tasks(history);
  }

  void setPolicy() throws IOException {
    String policy =
        "{\"deadLetterTargetArn\": \"arn:aws:sqs:us-east-1:000000000000:%s\", \"maxReceiveCount\": %d}"
            .formatted(target, RECEIVES_MAX);
    Web.Response response =
        sqs.call(
            "SetQueueAttributes", source, Map.of("Attributes", Map.of("RedrivePolicy", policy)));
    if (response.status() != 200) {
      throw new IOException("a RedrivePolicy was refused: " + response.body());
    }
  }

  void start() {
    sender.repeat(50, this::send);
    for (String queue : List.of(source, source, target)) {
      receivers.repeat(20, () -> receive(queue));
    }
  }

  void stop() throws InterruptedException {
    sender.stop();
    long start = history.now();
    while (!moved.containsAll(accepted) && history.now() - start < PATIENCE_MICROS) {
      Thread.sleep(200);
    }
    receivers.stop();
  }

  private void send() throws IOException {
    long message = messages.incrementAndGet();
    long start = history.now();
    if (sqs.call("SendMessage", source, Map.of("MessageBody", bodyOf(message))).status() == 200) {
      history.add(new Undeliverable(message, RECEIVES_MAX, start));
      accepted.add(message);
    }
  }

  private void receive(String queue) throws IOException {
    boolean isTarget = queue.equals(target);
    for (JsonNode received : sqs.receive(queue)) {
      String body = received.path("Body").asString();
      long message = Long.parseLong(body.substring(0, body.indexOf(' ')));
      JsonNode attributes = received.path("Attributes");
      boolean namesSource =
          attributes.path("DeadLetterQueueSourceArn").asString("").endsWith(":" + source);
      history.add(
          new Received(
              message,
              isTarget,
              Integer.parseInt(attributes.path("ApproximateReceiveCount").asString()),
              body.equals(bodyOf(message)) && namesSource == isTarget,
              history.now()));
      if (isTarget) {
        moved.add(message);
      }
      String token = received.path("ReceiptHandle").asString();
      receivers.start(() -> sqs.report(queue, token, isTarget ? Action.COMPLETE : Action.FAIL, 0));
    }
  }

  private static String bodyOf(long message) {
    return (message + " ").repeat(20);
  }
}
