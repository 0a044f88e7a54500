package io.tidewater.server.net;

import io.tidewater.server.runtime.Strand;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntConsumer;

/** What the client links of one strand share. For that strand's thread. */
final class Desk {
  final Strand strand;
  final EnqueueTurns turns = new EnqueueTurns(System::nanoTime);

  /** Is told each delivery's slack. */
  final IntConsumer delivered;

  private final Set<ClientLink> watched = new LinkedHashSet<>();
  private int largeRepliesFree;

  Desk(Strand strand, int largeReplies, IntConsumer delivered) {
    this.delivered = delivered;
    this.strand = strand;
    largeRepliesFree = largeReplies;
  }

  void tick() {
    if (!watched.isEmpty()) {
      List<ClientLink> links = List.copyOf(watched);
      watched.clear();
      links.stream().filter(ClientLink::tick).forEach(watched::add);
    }
  }

  boolean isAtRest() {
    return watched.isEmpty() && !turns.isAnyWaiting();
  }

  void watch(ClientLink link) {
    watched.add(link);
  }

  boolean tryStartLargeReply() {
    if (largeRepliesFree == 0) {
      return false;
    }
    largeRepliesFree--;
    return true;
  }

  void endLargeReply() {
    largeRepliesFree++;
  }
}
