package io.tidewater.dispatch.peers;

import io.tidewater.dispatch.state.Nanos;
import io.tidewater.dispatch.state.Peers;
import io.tidewater.platform.Network;
import io.tidewater.protocol.message.DispatchMessage.Need;
import io.tidewater.protocol.message.DispatchMessage.Shortage;
import io.tidewater.protocol.message.DispatchMessage.Transfer;
import io.tidewater.protocol.message.DispatchMessage.Transfers;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Decides, for all of a queue's dispatchers, which sends workers to which. Each that is short tells
 * this one, and each hears from it once a round at most, so traffic grows only with the width. It
 * keeps nothing that matters, and any dispatcher can take the part over.
 */
final class WorkerPlacer {
  static final long ROUND = 50 * Nanos.MILLI;

  /** A dispatcher with a sixteenth more than another is not asked to make that up. */
  private static final int TOLERANCE = 16;

  private static final int TYPES_A_ROUND_MAX = 1_024;

  private record Heard(Shortage shortage, long until) {}

  /** A dispatcher, by its place among the queue's peers, that is short of workers for a type. */
  private record Claimant(int place, int supply, boolean stranded) {}

  private static final class Requests {
    final Map<Integer, Heard> byNode = new TreeMap<>();
    long nextRoundAt = Nanos.NEVER;
    int rounds;
  }

  private final Network network;
  private final Function<String, Peers> peers;
  private final Map<String, Requests> byQueue = new LinkedHashMap<>();

  WorkerPlacer(Network network, Function<String, Peers> peers) {
    this.network = network;
    this.peers = peers;
  }

  static boolean isWellAbove(long supply, long other) {
    return supply > other + other / TOLERANCE;
  }

  void receive(int from, Shortage shortage, long now) {
    byQueue
        .computeIfAbsent(shortage.queue(), _ -> new Requests())
        .byNode
        .put(from, new Heard(shortage, now + ROUND + ROUND / 4));
  }

  void tick(long now) {
    byQueue
        .entrySet()
        .removeIf(entry -> {
          Requests requests = entry.getValue();
          if (now < requests.nextRoundAt) {
            return false;
          }
          requests.nextRoundAt = now + ROUND;
          requests.byNode.values().removeIf(heard -> heard.until() < now);
          if (!requests.byNode.isEmpty()) {
            place(entry.getKey(), requests);
          }
          return requests.byNode.isEmpty();
        });
  }

  private void place(String queue, Requests requests) {
    List<Integer> ring = peers.apply(queue).nodes();
    List<Map<Claimant, List<String>>> orders = new ArrayList<>();
    ring.forEach(_ -> orders.add(new LinkedHashMap<>()));
    int round = requests.rounds++;
    claimantsByType(requests, ring, round)
        .forEach((type, claimants) -> {
          @Nullable Claimant[] served = match(claimants, ring.size(), round);
          for (int donor = 0; donor < served.length; donor++) {
            Claimant claimant = served[donor];
            if (claimant != null) {
              orders.get(donor).computeIfAbsent(claimant, _ -> new ArrayList<>()).add(type);
            }
          }
        });
    Map<Claimant, Integer> donors = new HashMap<>();
    orders.forEach(order -> order.keySet().forEach(each -> donors.merge(each, 1, Integer::sum)));
    for (int donor = 0; donor < ring.size(); donor++) {
      int from = donor;
      List<Transfer> transfers =
          orders.get(donor).entrySet().stream()
              .sorted(Map.Entry.comparingByKey(urgencyFor(from, ring.size())))
              .map(order ->
                  new Transfer(
                      ring.get(order.getKey().place()),
                      new Need(order.getValue(), order.getKey().supply()),
                      order.getKey().stranded(),
                      donors.getOrDefault(order.getKey(), 1)))
              .toList();
      if (!transfers.isEmpty() || requests.byNode.containsKey(ring.get(donor))) {
        network.send(ring.get(donor), new Transfers(queue, transfers));
      }
    }
  }

  private static Map<String, List<Claimant>> claimantsByType(
      Requests requests, List<Integer> ring, int round) {
    Map<String, List<Claimant>> byType = new LinkedHashMap<>();
    for (int step = 0; step < ring.size(); step++) {
      // They take turns to go first, in case there are more types than a round takes.
      int place = Math.floorMod(round + step, ring.size());
      Heard heard = requests.byNode.get(ring.get(place));
      if (heard != null) {
        claim(byType, heard.shortage().stranded(), new Claimant(place, 0, true));
        for (Need need : heard.shortage().needs()) {
          claim(byType, need.types(), new Claimant(place, need.supply(), false));
        }
      }
    }
    return byType;
  }

  private static void claim(Map<String, List<Claimant>> byType, List<String> types, Claimant by) {
    for (String type : types) {
      if (byType.size() < TYPES_A_ROUND_MAX || byType.containsKey(type)) {
        byType.computeIfAbsent(type, _ -> new ArrayList<>()).add(by);
      }
    }
  }

  /** For each place in the ring, whom its workers for one type are to serve, if anyone. */
  private static @Nullable Claimant[] match(List<Claimant> claimants, int places, int round) {
    @Nullable Claimant[] own = new Claimant[places];
    claimants.forEach(claimant -> own[claimant.place()] = claimant);
    @Nullable Claimant[] served = new Claimant[places];
    if (claimants.stream().anyMatch(Claimant::stranded)) {
      // Too few workers for all go round in the ring, or some would never see one.
      Claimant next = null;
      for (int i = 2 * places - 1; i >= 0; i--) {
        Claimant here = own[i % places];
        if (here != null && here.stranded()) {
          next = here;
        } else {
          served[i % places] = next;
        }
      }
      return served;
    }
    List<Claimant> poorestFirst = new ArrayList<>(claimants);
    poorestFirst.sort(Comparator.comparingInt(Claimant::supply).thenComparingInt(Claimant::place));
    for (int donor = 0; donor < places; donor++) {
      Claimant self = own[donor];
      int poorer = 0;
      while (poorer < poorestFirst.size()
          && (self == null || isWellAbove(self.supply(), poorestFirst.get(poorer).supply()))) {
        poorer++;
      }
      served[donor] = poorer == 0 ? null : poorestFirst.get(Math.floorMod(donor + round, poorer));
    }
    return served;
  }

  private static Comparator<Claimant> urgencyFor(int donor, int places) {
    return Comparator.comparing((Claimant claimant) -> !claimant.stranded())
        .thenComparingInt(Claimant::supply)
        .thenComparingInt(claimant -> Math.floorMod(claimant.place() - donor, places));
  }
}
