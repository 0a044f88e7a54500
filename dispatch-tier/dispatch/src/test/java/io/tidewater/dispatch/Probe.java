package io.tidewater.dispatch;

import io.tidewater.protocol.LeaseToken;
import io.tidewater.protocol.Outcome;
import io.tidewater.protocol.message.Reply;
import io.tidewater.protocol.message.WorkerReply;
import io.tidewater.protocol.message.WorkerRequest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.NullUnmarked;

/** A worker that does only what a test tells it to. */
@NullUnmarked
final class Probe {
  final FakeLink link;
  final List<LeaseToken> leases = new ArrayList<>();
  final Map<Long, Reply> replies = new HashMap<>();
  int messagesWithJobs;
  private long lastId;

  Probe(Rig rig) {
    link =
        new FakeLink(
            rig,
            rig.node(1),
            message -> {
              replies.put(((Reply) message).requestId(), (Reply) message);
              if (message instanceof WorkerReply.Deliveries got && !got.jobs().isEmpty()) {
                messagesWithJobs++;
                got.jobs().forEach(job -> leases.add(job.lease()));
              }
            });
  }

  long subscribe(int slots, String... types) {
    return subscribe(slots, List.of(types), List.of());
  }

  long subscribe(int slots, List<String> types, List<LeaseToken> busy) {
    link.request(new WorkerRequest.Subscribe(++lastId, Rig.QUEUE, types, slots, 0, busy));
    return lastId;
  }

  long poll(int max, long waitMillis) {
    link.request(new WorkerRequest.Poll(++lastId, Rig.QUEUE, List.of(), max, waitMillis, 0));
    return lastId;
  }

  long report(LeaseToken lease, Outcome.Action action) {
    return report(Outcome.of(lease, action));
  }

  long report(Outcome outcome) {
    link.request(new WorkerRequest.Report(++lastId, List.of(outcome)));
    return lastId;
  }

  /** Null while the report is unanswered. */
  Outcome.Status statusOf(long request) {
    return replies.get(request) instanceof WorkerReply.Settled settled
        ? settled.results().getFirst()
        : null;
  }
}
