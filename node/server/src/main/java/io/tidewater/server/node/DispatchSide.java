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
 * as messages. The lock is for the other half's rare calls.
 */
public final class DispatchSide implements Side {
  private final Queue<Census> censuses = new ConcurrentLinkedQueue<>();
  private final Dispatcher dispatcher;
  private final LagTolerance lagTolerance;
  private final Detours detours;
  private final PauseCheck pauseCheck;
  private final boolean takesWorkers;
  private long mapVersion;
  private boolean retired;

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
  public synchronized void receive(int from, Message message) {
    detours.receive(from, message, this::take);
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
  public synchronized void receive(Link worker, Message message) {
    WorkerRequest request = (WorkerRequest) message;
    if (takesWorkers) {
      dispatcher.receive(worker, request);
    } else {
      turnAway(worker, request);
    }
  }

  @Override
  public synchronized void closed(Link worker) {
    dispatcher.closed(worker);
  }

  @Override
  public synchronized void tick() {
    dispatcher.tick();
    lagTolerance.tick();
    Census first = censuses.peek();
    if (first != null && first.advance()) {
      censuses.remove();
    }
  }

  @Override
  public synchronized void flush() {
    pauseCheck.flush();
    dispatcher.flush();
  }

  @Override
  public synchronized boolean isAtRest() {
    return censuses.isEmpty() && pauseCheck.isAtRest() && dispatcher.isAtRest();
  }

  @Override
  public synchronized void run(Runnable callback) {
    callback.run();
  }

  synchronized void topologyChanged(Topology topology) {
    mapVersion = topology.map().version();
    dispatcher.topologyChanged(topology);
  }

  synchronized void setCutOff(boolean cutOff) {
    dispatcher.setCutOff(cutOff);
  }

  synchronized void setIsolated(boolean isolated) {
    dispatcher.setIsolated(isolated);
  }

  long lagNanosBorne() {
    return lagTolerance.nanos();
  }

  synchronized long usedBytes() {
    return dispatcher.usedBytes();
  }

  synchronized void checkAccounts() {
    dispatcher.checkAccounts();
  }

  synchronized boolean holdsJobs() {
    return dispatcher.holdsJobs();
  }

  /**
   * Returns whether it holds no jobs. It then takes none again, since a shard's new leader may not
   * have heard that this node is stopping.
   */
  synchronized boolean retireIfIdle() {
    retired |= !dispatcher.holdsJobs();
    return retired;
  }

  /** See {@link Dispatcher#windUp}. */
  synchronized boolean windUp() {
    return dispatcher.windUp();
  }

  synchronized NodeStats.LeaseTimes leaseTimes() {
    return dispatcher.leaseTimes();
  }

  synchronized List<NodeStats.DispatchType> typeStats() {
    return dispatcher.typeStats();
  }

  /** It waits for no lock, as all the work is left to this side's ticks. */
  void take(Census census) {
    census.walk(List.of(dispatcher), each -> each.enrol(census));
    censuses.add(census);
  }

  synchronized Map<String, QueueLoad> queueLoads() {
    return dispatcher.queueLoads();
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
