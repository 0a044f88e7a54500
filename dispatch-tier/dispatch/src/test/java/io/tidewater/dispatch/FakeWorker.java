package io.tidewater.dispatch;

import io.tidewater.dispatch.state.Nanos;
import io.tidewater.protocol.Delivery;
import io.tidewater.protocol.LeaseToken;
import io.tidewater.protocol.Outcome;
import io.tidewater.protocol.WorkerTag;
import io.tidewater.protocol.message.Message;
import io.tidewater.protocol.message.Refusal;
import io.tidewater.protocol.message.WorkerReply;
import io.tidewater.protocol.message.WorkerRequest;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A well-behaved worker. It subscribes, or polls again each time its last batch is done. */
final class FakeWorker {
  /** Runs a job, and passes on its outcome when it is done. */
  interface Handler {
    void run(FakeJob job, Consumer<Outcome.Action> done);
  }

  private int running;

  int started;

  private final Rig rig;
  private final String queue;
  private final List<String> types;
  private final int slots;
  private final boolean polls;
  private final @Nullable WorkerTag tag;
  private final Handler handler;
  private final FakeLink[] links;
  private final Set<LeaseToken> leases = new LinkedHashSet<>();
  private int home;
  private long lastId;
  private long lastAsk;

  FakeWorker(Rig rig, List<String> types, int slots, boolean polls, Handler handler) {
    this(rig, Rig.QUEUE, types, slots, polls, handler);
  }

  FakeWorker(Rig rig, String queue, List<String> types, int slots, boolean polls, Handler handler) {
    this(rig, queue, types, slots, polls, null, handler);
  }

  FakeWorker(
      Rig rig,
      String queue,
      List<String> types,
      int slots,
      boolean polls,
      @Nullable WorkerTag tag,
      Handler handler) {
    this.tag = tag;
    this.queue = queue;
    this.rig = rig;
    this.types = types;
    this.slots = slots;
    this.polls = polls;
    this.handler = handler;
    this.links = new FakeLink[rig.nodes.size() + 1];
    ask(anyNode());
  }

  static Handler sleeping(Rig rig, long millis) {
    return (_, done) -> rig.after(millis * Nanos.MILLI, () -> done.accept(Outcome.Action.COMPLETE));
  }

  private int anyNode() {
    return rig.nodes.size() == 1 ? 1 + rig.random.nextInt(1) : rig.nodeFor(rig.random.nextInt()).id;
  }

  /** As the client does when the queue's dispatchers change. */
  void followMap() {
    int node = anyNode();
    if (!polls && node != home) {
      linkTo(home).request(new WorkerRequest.Subscribe(lastAsk, queue, types, 0, 0, List.of()));
      ask(node);
    }
  }

  void disconnect() {
    linkTo(home).close();
  }

  private void ask(int node) {
    home = node;
    lastAsk = ++lastId;
    linkTo(node)
        .request(
            polls
                ? new WorkerRequest.Poll(
                    lastAsk, queue, types, slots, 20_000, 3_600_000, false, 0, tag)
                : new WorkerRequest.Subscribe(
                    lastAsk, queue, types, slots, 3_600_000, List.copyOf(leases)));
  }

  private void receive(Message message) {
    switch (message) {
      case WorkerReply.Deliveries deliveries -> {
        deliveries.jobs().forEach(this::start);
        if (polls && deliveries.jobs().isEmpty()) {
          ask(anyNode());
        }
      }
      case WorkerReply.Move move -> {
        if (move.requestId() == lastAsk) {
          ask(move.node());
        }
      }
      case Refusal.Redirect redirect -> ask(redirect.leader());
      case Refusal.Rejected rejected when rejected.code().equals("dispatch_memory_full") ->
          rig.after(5 * Nanos.SECOND, () -> ask(anyNode()));
      case WorkerReply.Settled _, WorkerReply.Recheck _ -> {}
      default -> throw new AssertionError("the worker was sent " + message);
    }
  }

  private void start(Delivery delivery) {
    LeaseToken lease = delivery.lease();
    FakeJob job =
        rig.shards.get((int) lease.key().hash() - 1).unfinished.get(lease.key().sequence());
    if (job.starts++ == 0) {
      job.firstStartAt = rig.now;
    }
    started++;
    running++;
    leases.add(lease);
    handler.run(job, action -> finish(lease, action));
  }

  private void finish(LeaseToken lease, Outcome.Action action) {
    running--;
    leases.remove(lease);
    var report = new WorkerRequest.Report(++lastId, List.of(Outcome.of(lease, action)));
    linkTo(lease.dispatcher()).request(report);
    if (!polls && home != lease.dispatcher()) {
      linkTo(home).request(report);
    }
    if (polls && running == 0) {
      rig.after(rig.pollGapNanos, () -> ask(anyNode()));
    }
  }

  private FakeLink linkTo(int node) {
    if (links[node] == null) {
      links[node] = new FakeLink(rig, rig.node(node), this::receive);
    }
    return links[node];
  }
}
