package io.tidewater.relay;

import io.tidewater.log.store.LaneReads;
import io.tidewater.protocol.Clock;
import io.tidewater.protocol.TypeName;
import io.tidewater.protocol.message.RelayMessage.ListCursor;
import io.tidewater.protocol.message.RelayMessage.ListTypes;
import io.tidewater.protocol.message.RelayMessage.Listed;
import io.tidewater.protocol.message.RelayMessage.Waiting;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Tells a dispatcher again which types have jobs due. Memory is listed before the disk, since that
 * is the way in which lanes move meanwhile.
 */
final class Lister {
  private final Lanes lanes;
  private final LaneReads reads;
  private final Clock clock;

  Lister(Lanes lanes, LaneReads reads, Clock clock) {
    this.lanes = lanes;
    this.reads = reads;
    this.clock = clock;
  }

  void list(Session session, ListTypes request, Consumer<Listed> done) {
    QueueLanes queue =
        lanes.isOverflowing() ? lanes.queue(request.queue()) : lanes.existingQueue(request.queue());
    if (queue == null || !queue.feeds(session)) {
      done.accept(new Listed(request.id(), List.of(), null));
    } else if (!request.types().isEmpty()) {
      listNamed(request, done);
    } else if (request.from().onDisk()) {
      listDisk(request, done);
    } else {
      done.accept(listMemory(queue, request));
    }
  }

  private void listNamed(ListTypes request, Consumer<Listed> done) {
    List<Waiting> waiting = new ArrayList<>();
    List<TypeName> unknown = new ArrayList<>();
    for (TypeName name :
        request.types().stream()
            .flatMap(type -> new TypeName(request.queue(), type).lanes())
            .toList()) {
      lanes.tenants().beside(name).stream()
          .filter(Lane::isDue)
          .forEach(ofTenant -> waiting.add(ofTenant.tell(clock.wallMillis())));
      Lane lane = lanes.existingLane(name);
      if (lane != null && lane.isDue()) {
        waiting.add(lane.tell(clock.wallMillis()));
      } else if (isOnlyOnDisk(name)) {
        unknown.add(name);
      }
    }
    reads.findDue(
        unknown,
        due -> {
          due.forEach(name -> waiting.add(Waiting.unread(name, clock.wallMillis())));
          done.accept(new Listed(request.id(), waiting, null));
        });
  }

  private Listed listMemory(QueueLanes queue, ListTypes request) {
    List<Waiting> waiting = new ArrayList<>();
    for (Lane lane : queue.dueAfter(request.from().lastIn(request.queue()))) {
      waiting.add(lane.tell(clock.wallMillis()));
      if (waiting.size() >= request.count()) {
        return new Listed(request.id(), waiting, ListCursor.after(lane.name(), false));
      }
    }
    return new Listed(
        request.id(),
        waiting,
        onDiskAfter(lanes.isOverflowing() ? new TypeName(request.queue(), "") : null));
  }

  private void listDisk(ListTypes request, Consumer<Listed> done) {
    reads.listDue(
        request.from().lastIn(request.queue()),
        request.count(),
        page -> {
          List<Waiting> waiting =
              page.due().stream().map(name -> Waiting.unread(name, clock.wallMillis())).toList();
          done.accept(new Listed(request.id(), waiting, onDiskAfter(page.last())));
        });
  }

  private boolean isOnlyOnDisk(TypeName name) {
    Lane lane = lanes.existingLane(name);
    return lanes.isOverflowing() && (lane == null || lane.isPartial());
  }

  private static @Nullable ListCursor onDiskAfter(@Nullable TypeName lane) {
    return lane == null ? null : ListCursor.after(lane, true);
  }
}
