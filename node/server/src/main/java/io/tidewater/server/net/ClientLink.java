package io.tidewater.server.net;

import io.netty.util.NetUtil;
import io.tidewater.platform.Component;
import io.tidewater.protocol.Outcome;
import io.tidewater.protocol.access.Tokens;
import io.tidewater.protocol.message.ControlRequest;
import io.tidewater.protocol.message.Link;
import io.tidewater.protocol.message.Message;
import io.tidewater.protocol.message.Reply;
import io.tidewater.protocol.message.Request;
import io.tidewater.protocol.message.Routing;
import io.tidewater.protocol.message.ShardRequest;
import io.tidewater.protocol.message.WorkerReply;
import io.tidewater.protocol.message.WorkerRequest;
import io.tidewater.server.node.load.EnqueueTurns;
import io.tidewater.server.runtime.Strand;
import io.tidewater.server.security.Audit;
import io.tidewater.server.security.Guard;
import io.tidewater.transport.Line;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One client as one side of the node sees it, with an account of what it is still owed. */
final class ClientLink implements Link {
  private static final Logger LOG = LoggerFactory.getLogger(ClientLink.class);
  private static final long UNSENT_BYTES_MAX = 2 << 20;
  private static final int UNANSWERED_MAX = 50_000;
  private static final int UNTOLD_BYTES_MAX = 64 << 10;
  private static final int LARGE_REPLIES_MAX = 4;
  private static final int WAITING_REQUESTS_MAX = 1_000;

  /** How long a client may read nothing, and how long a closed one's requests stay charged. */
  private static final long PATIENCE_TICKS = 10_000 / Component.TICK_MILLIS;

  private static final long NOT_OPEN = -1;
  private static final long LARGE_REPLY = -2;

  /** A report with a job that cannot start until it is answered. */
  private static final long AWAITED = -3;

  /** What a request takes of the enqueue budget, {@link #LARGE_REPLY} or {@link #AWAITED}. */
  private record Charge(long requestId, long bytes, EnqueueTurns.@Nullable Ticket ticket) {}

  private final Desk desk;
  private final ByteBudget enqueues;
  private final Line connection;
  private final ReadGate gate;
  private final Guard.@Nullable Pass pass;
  private final Audit audit = new Audit();
  private final @Nullable Guard guard;

  private final OpenRequests<Charge> unanswered = new OpenRequests<>();
  private final ArrayDeque<Request> waiting = new ArrayDeque<>(0);

  /** Made at the first enqueue. */
  private EnqueueTurns.@Nullable Sender sender;

  /** Kept, as each completion of an unnamed worker carries it. */
  private String address = "";

  private boolean passesOn;
  private int handledBytes;
  private int largeReplies;
  private boolean hasSpareTurn;
  private int unreadTicksOfSpareTurn;
  private boolean subscribed;

  /** The desk's tick at which held confirmations go out by themselves, or 0 if none are held. */
  private long flushAtTick;

  private boolean backedUp;
  private boolean ended;
  private long unsentBytesSeen;
  private int stalledTicks;

  ClientLink(
      Desk desk, ByteBudget enqueues, Line connection, ReadGate gate, Guard.@Nullable Pass pass) {
    this.desk = desk;
    this.enqueues = enqueues;
    this.connection = connection;
    this.gate = gate;
    this.pass = pass;
    this.guard = pass == null ? null : new Guard(pass, this, this::admit);
  }

  /** About the heap that new jobs take until they are answered; zero for any other message. */
  static long chargeOf(Message message) {
    return switch (message) {
      case ShardRequest.Enqueue enqueue -> enqueue.heapBytes();
      case ShardRequest.FollowUp next -> next.heapBytes();
      default -> 0;
    };
  }

  /** {@code charge} is its {@link #chargeOf}, which the thread that decoded it finds cheaply. */
  void receive(Message message, long charge) {
    if (!(message instanceof Request request)) {
      passesOn |= message instanceof Routing.PassOn;
      deliver(message);
    } else if (hasLargeReply(request)) {
      waiting.add(request);
      startWaiting();
    } else {
      start(request, precedesStart(request) ? AWAITED : charge);
    }
    if (!backedUp && isBackedUp()) {
      backedUp = true;
      gate.setBackedUp(true);
      desk.watch(this);
    }
  }

  private static boolean precedesStart(Request request) {
    if (request instanceof WorkerRequest.Report report) {
      for (Outcome outcome : report.outcomes()) {
        if (outcome.precedesStart() != null) {
          return true;
        }
      }
    }
    return false;
  }

  /** The gate's lock is the reading thread's as a rule, so it hears of small reads together. */
  void handled(int bytes) {
    handledBytes += bytes;
    if (handledBytes >= UNTOLD_BYTES_MAX) {
      gate.handled(handledBytes);
      handledBytes = 0;
    }
  }

  /** A few bytes of these can ask for megabytes, so only a few run at a time. */
  private static boolean hasLargeReply(Request request) {
    return switch (request) {
      case ShardRequest.Lookup _,
          ShardRequest.FindBatch _,
          ShardRequest.RankTenants _,
          ShardRequest.Cancel _,
          ShardRequest.Sweep _ ->
          true;
      case ControlRequest.GetHistory _ -> true;
      case ControlRequest.GetStats stats -> stats.withTypes();
      default -> false;
    };
  }

  private void startWaiting() {
    while (!waiting.isEmpty() && largeReplies < LARGE_REPLIES_MAX) {
      LargeReplies.Turn turn = desk.largeReplies.take(gate.caller());
      if (turn == null) {
        break;
      }
      hasSpareTurn |= turn == LargeReplies.Turn.SPARE;
      largeReplies++;
      start(waiting.remove(), LARGE_REPLY);
    }
    if (!waiting.isEmpty() || largeReplies > 0) {
      desk.watch(this);
    }
  }

  private void start(Request request, long charge) {
    if (unanswered.contains(request.requestId())) {
      release(charge);
      LOG.warn(
          "Closing {}, which reused the number of an open request", connection.remoteAddress());
      close();
    } else {
      // What is passed on takes its turn at the leader.
      EnqueueTurns.Ticket ticket =
          request instanceof ShardRequest.Enqueue enqueue && !passesOn
              ? sender().ticketFor(enqueue, charge, this::deliverInTurn)
              : null;
      unanswered.add(request.requestId(), new Charge(request.requestId(), charge, ticket));
      if (ticket != null) {
        ticket.queue();
      } else {
        deliver(request);
      }
    }
  }

  private EnqueueTurns.Sender sender() {
    if (sender == null) {
      sender = desk.turns.get().new Sender();
    }
    return sender;
  }

  private void deliverInTurn(ShardRequest.Enqueue request) {
    deliver(request);
    readOnIfCaughtUp();
  }

  private void admit(Link from, Message message) {
    audit.note(message, pass, connection);
    desk.strand.side().receive(from, message);
  }

  private void deliver(Message message) {
    subscribed |= message instanceof WorkerRequest.Subscribe;
    if (guard == null) {
      admit(this, message);
    } else {
      guard.receive(message);
    }
  }

  @Override
  public void send(Message message) {
    long charge = answer(message);
    if (charge == LARGE_REPLY) {
      sendThen(message, this::largeReplyGone);
    } else if (subscribed
        && charge != AWAITED
        && message instanceof WorkerReply.Settled
        && desk.beatNanos.getAsLong() > 0) {
      // A worker's slots do not wait for this, so several can share one system call.
      connection.sendLater(message);
      if (flushAtTick == 0) {
        flushAtTick = desk.flushLater(this);
      }
    } else {
      connection.send(message);
      release(charge);
    }
  }

  @Override
  public void send(Message message, Runnable gone) {
    if (message instanceof WorkerReply.Deliveries deliveries && !deliveries.jobs().isEmpty()) {
      desk.delivered.accept(deliveries.slackMillis());
    }
    sendThen(message, gone);
    release(answer(message));
  }

  private void sendThen(Message message, Runnable gone) {
    flushAtTick = 0;
    Strand strand = desk.strand;
    connection.send(message, () -> strand.loop().executeDraining(() -> strand.side().run(gone)));
  }

  void flushIfDue(long tick) {
    if (flushAtTick == tick) {
      flushAtTick = 0;
      connection.flush();
    }
  }

  private long answer(Message message) {
    return message instanceof Reply reply ? takeCharge(reply.requestId(), reply) : NOT_OPEN;
  }

  private long takeCharge(long requestId, @Nullable Reply reply) {
    Charge charge = unanswered.remove(requestId);
    if (charge == null) {
      return NOT_OPEN;
    }
    if (charge.ticket() != null) {
      charge.ticket().end(reply);
    }
    return charge.bytes();
  }

  void largeReplyGone() {
    release(LARGE_REPLY);
    startWaiting();
  }

  private void release(long charge) {
    if (charge == LARGE_REPLY) {
      largeReplies--;
      desk.largeReplies.release(
          gate.caller(), hasSpareTurn ? LargeReplies.Turn.SPARE : LargeReplies.Turn.SHARED);
      hasSpareTurn = false;
    } else if (charge > 0) {
      enqueues.release(charge);
    }
  }

  @Override
  public long unsentBytes() {
    return connection.unsentBytes();
  }

  @Override
  public String address() {
    if (address.isEmpty() && connection.remoteAddress() instanceof InetSocketAddress at) {
      address = NetUtil.toSocketAddressString(at);
    }
    return address;
  }

  @Override
  public void close() {
    connection.close();
  }

  void closed() {
    ended = true;
    stalledTicks = 0;
    waiting.clear();
    if (sender != null) {
      sender.leave().forEach(request -> release(takeCharge(request.requestId(), null)));
    }

    desk.watch(this);
    desk.strand.side().closed(guard == null ? this : guard);
  }

  boolean closeIfStalledFor(long ticks) {
    boolean stalled = gate.countWastedTick() > ticks;
    if (stalled) {
      LOG.debug("Closing {}, which stopped inside a large frame", connection.remoteAddress());
      close();
    }
    return stalled;
  }

  void closeUnlessAmong(Tokens tokens) {
    if (guard != null && !guard.isAmong(tokens)) {
      close();
    }
  }

  private boolean isBackedUp() {
    return connection.unsentBytes() > UNSENT_BYTES_MAX
        || unanswered.size() > UNANSWERED_MAX
        || waiting.size() > WAITING_REQUESTS_MAX
        || (sender != null && sender.isBackedUp());
  }

  private void readOnIfCaughtUp() {
    if (backedUp && !isBackedUp()) {
      backedUp = false;
      gate.setBackedUp(false);
    }
  }

  /** Returns whether this link needs further ticks. */
  boolean tick() {
    if (ended) {
      // Its requests still fill memory, so reconnecting must not be a way around the budget.
      if (++stalledTicks > PATIENCE_TICKS) {
        unanswered.values().forEach(charge -> release(takeCharge(charge.requestId(), null)));
      }
      return unanswered.size() > 0;
    }
    startWaiting();
    long unsentBytes = connection.unsentBytes();
    stalledTicks = unsentBytes == 0 || unsentBytes < unsentBytesSeen ? 0 : stalledTicks + 1;
    unsentBytesSeen = unsentBytes;
    if (stalledTicks == PATIENCE_TICKS) {
      LOG.warn("Closing {}, which does not read its replies", connection.remoteAddress());
      close();
    }
    unreadTicksOfSpareTurn = hasSpareTurn && unsentBytes > 0 ? unreadTicksOfSpareTurn + 1 : 0;
    if (unreadTicksOfSpareTurn > LargeReplies.SLOW_TICKS
        && desk.largeReplies.evicts(gate.caller())) {
      LOG.warn("Closing {}, which reads slowly while others wait", connection.remoteAddress());
      close();
    }
    readOnIfCaughtUp();
    return backedUp || largeReplies > 0 || !waiting.isEmpty();
  }
}
