package io.tidewater.server.node;

import io.tidewater.control.TimeMessage;
import io.tidewater.dispatch.Dispatcher;
import io.tidewater.platform.Census;
import io.tidewater.platform.Platform;
import io.tidewater.protocol.NodeStats;
import io.tidewater.protocol.Outcome;
import io.tidewater.protocol.QueueLoad;
import io.tidewater.protocol.Topology;
import io.tidewater.protocol.message.DispatchMessage;
import io.tidewater.protocol.message.LimitMessage;
import io.tidewater.protocol.message.Link;
import io.tidewater.protocol.message.Message;
import io.tidewater.protocol.message.Refusal;
import io.tidewater.protocol.message.RelayMessage;
import io.tidewater.protocol.message.WorkerReply;
import io.tidewater.protocol.message.WorkerRequest;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * The half of a node that serves workers. It may have a thread of its own, since jobs reach it only
 * as messages. The other half waits for it only to stop, or to list its types.
 */
public final class DispatchSide implements Side {
  private final SideLock lock = new SideLock();
  private final Queue<Census> censuses = new ConcurrentLinkedQueue<>();
  private final Dispatcher dispatcher;
  private final LagTolerance lagTolerance;
  private final Detours detours;
  private final PauseCheck pauseCheck;
  private final boolean takesWorkers;
  private long mapVersion;
  private boolean retired;

  // For the log's side. While this side is busy, they are the answers to its previous calls.
  private volatile long usedBytes;
  private volatile Map<String, QueueLoad> queueLoads = Map.of();
  private volatile boolean holdsJobs;

  DispatchSide(Platform platform, NodeSettings settings, Detours detours) {
    this.detours = detours;
    dispatcher = new Dispatcher(platform, settings.dispatchMemoryBytes());
    lagTolerance = new LagTolerance(platform.clock(), dispatcher);
    pauseCheck = new PauseCheck(platform);
    dispatcher.admitTakersBy(pauseCheck::admitLater);
    takesWorkers = settings.dispatch();
  }

  /** Whether a peer's message is for this side. */
  public static boolean takesFromPeer(Message message) {
    return message instanceof RelayMessage.ToDispatcher
        || message instanceof DispatchMessage
        || message instanceof LimitMessage.PermitsGranted
        || message instanceof TimeMessage.Confirmed
        || (message instanceof RouteMessage.Detour detour && detour.forDispatcher());
  }

  /** Whether a client's message is for this side. */
  public static boolean takesFromClient(Message message) {
    return message instanceof WorkerRequest;
  }

  @Override
  public void receive(int from, Message message) {
    lock.run(() -> detours.receive(from, message, this::take));
  }

  private void take(int from, Message message) {
    if (message instanceof DispatchMessage fromDispatcher) {
      dispatcher.receive(from, fromDispatcher);
    } else if (message instanceof LimitMessage.PermitsGranted granted) {
      dispatcher.receive(from, granted);
    } else if (message instanceof TimeMessage.Confirmed confirmed) {
      pauseCheck.receive(confirmed);
    } else if (!retired) {
      dispatcher.receive(from, (RelayMessage.ToDispatcher) message);
    }
  }

  @Override
  public void receive(Link worker, Message message) {
    lock.run(() -> {
      WorkerRequest request = (WorkerRequest) message;
      if (takesWorkers) {
        dispatcher.receive(worker, request);
      } else {
        turnAway(worker, request);
      }
    });
  }

  @Override
  public void closed(Link worker) {
    lock.run(() -> dispatcher.closed(worker));
  }

  @Override
  public void tick() {
    lock.run(() -> {
      dispatcher.tick();
      lagTolerance.tick();
      Census first = censuses.peek();
      if (first != null && first.advance()) {
        censuses.remove();
      }
    });
  }

  @Override
  public void flush() {
    lock.run(() -> {
      pauseCheck.flush();
      dispatcher.flush();
    });
  }

  @Override
  public boolean isAtRest() {
    return lock.get(() -> censuses.isEmpty() && pauseCheck.isAtRest() && dispatcher.isAtRest());
  }

  @Override
  public void run(Runnable callback) {
    lock.run(callback);
  }

  void topologyChanged(Topology topology) {
    lock.leave(() -> {
      mapVersion = topology.map().version();
      dispatcher.topologyChanged(topology);
    });
  }

  void setCutOff(boolean cutOff) {
    lock.runOrLeave(() -> dispatcher.setCutOff(cutOff));
  }

  void setIsolated(boolean isolated) {
    lock.runOrLeave(() -> dispatcher.setIsolated(isolated));
  }

  long lagNanosBorne() {
    return lagTolerance.nanos();
  }

  long usedBytes() {
    lock.runOrLeave(() -> usedBytes = dispatcher.usedBytes());
    return usedBytes;
  }

  void checkAccounts() {
    lock.run(dispatcher::checkAccounts);
  }

  /** True also while it is too busy to tell. */
  boolean holdsJobs() {
    holdsJobs = true;
    lock.runOrLeave(() -> holdsJobs = dispatcher.holdsJobs());
    return holdsJobs;
  }

  /**
   * Returns whether it holds no jobs. It then takes none again, since a shard's new leader may not
   * have heard that this node is stopping.
   */
  boolean retireIfIdle() {
    return lock.get(() -> {
      retired |= !dispatcher.holdsJobs();
      return retired;
    });
  }

  /** See {@link Dispatcher#windUp}. */
  boolean windUp() {
    return lock.get(dispatcher::windUp);
  }

  NodeStats.LeaseTimes leaseTimes() {
    return lock.get(dispatcher::leaseTimes);
  }

  List<NodeStats.DispatchType> typeStats() {
    return lock.get(dispatcher::typeStats);
  }

  /** It waits for no lock, as all the work is left to this side's ticks. */
  void take(Census census) {
    census.walk(List.of(dispatcher), each -> each.enrol(census));
    censuses.add(census);
  }

  Map<String, QueueLoad> queueLoads() {
    lock.runOrLeave(() -> queueLoads = dispatcher.queueLoads());
    return queueLoads;
  }

  /** The worker's map is out of date, as this node has no dispatch role. */
  private void turnAway(Link worker, WorkerRequest request) {
    switch (request) {
      case WorkerRequest.Subscribe subscribe ->
          worker.send(new Refusal.Redirect(subscribe.subscription(), 0, mapVersion));
      case WorkerRequest.Poll poll ->
          worker.send(new Refusal.Redirect(poll.requestId(), 0, mapVersion));
      case WorkerRequest.Report report ->
          worker.send(
              new WorkerReply.Settled(
                  report.requestId(),
                  Collections.nCopies(report.outcomes().size(), Outcome.Status.ELSEWHERE)));
      case WorkerRequest.ListWorkers list ->
          worker.send(new WorkerReply.Listed(list.requestId(), List.of()));
      case WorkerRequest.EndPoll _, WorkerRequest.Lost _ -> {}
    }
  }
}
