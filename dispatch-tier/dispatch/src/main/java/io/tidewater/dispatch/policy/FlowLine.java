package io.tidewater.dispatch.policy;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Flows in a binary heap, the least key first. Each job moves its flow several times, and the keys
 * lie side by side because a tree's walk among thousands of types is all cache misses.
 */
final class FlowLine<D extends Demand> {
  private static final int PARTS = 4;
  private static final int CAPACITY_MIN = 2;

  /** Where a flow stands, in one line at a time. */
  static class Seat {
    private int index = -1;
  }

  private final ArrayList<Flow<D>> flows = new ArrayList<>(0);
  private final ArrayList<Seat> seats = new ArrayList<>(0);
  private double[] keys = new double[CAPACITY_MIN * PARTS];

  int size() {
    return flows.size();
  }

  Flow<D> first() {
    return flows.getFirst();
  }

  /** In no useful order, and only until the next change. */
  List<Flow<D>> members() {
    return flows;
  }

  /** The least key first. */
  List<Flow<D>> inOrder() {
    return IntStream.range(0, size())
        .boxed()
        .sorted((a, b) -> precedes(a, b) ? -1 : precedes(b, a) ? 1 : 0)
        .map(flows::get)
        .toList();
  }

  /** Among equal keys the flow that was opened first goes first. */
  void add(Flow<D> flow, Seat seat, double major, double middle, double minor) {
    int at = size();
    if (keys.length == at * PARTS) {
      keys = Arrays.copyOf(keys, 2 * keys.length);
    }
    flows.add(flow);
    seats.add(seat);
    seat.index = at;
    keys[at * PARTS] = major;
    keys[at * PARTS + 1] = middle;
    keys[at * PARTS + 2] = minor;
    keys[at * PARTS + 3] = (double) flow.id();
    rise(at);
  }

  void remove(Seat seat) {
    int at = seat.index;
    swap(at, size() - 1);
    flows.removeLast();
    seats.removeLast();
    seat.index = -1;
    if (at < size()) {
      sink(rise(at));
    }
    if (keys.length > 4 * (size() + CAPACITY_MIN) * PARTS) {
      keys = Arrays.copyOf(keys, keys.length / 2);
      flows.trimToSize();
      seats.trimToSize();
    }
  }

  private int rise(int from) {
    int at = from;
    for (; at > 0 && precedes(at, (at - 1) / 2); at = (at - 1) / 2) {
      swap(at, (at - 1) / 2);
    }
    return at;
  }

  private void sink(int from) {
    for (int at = from, child; (child = 2 * at + 1) < size(); at = child) {
      child += child + 1 < size() && precedes(child + 1, child) ? 1 : 0;
      if (!precedes(child, at)) {
        return;
      }
      swap(at, child);
    }
  }

  private boolean precedes(int a, int b) {
    for (int part = 0; part < PARTS; part++) {
      double ofA = keys[a * PARTS + part];
      double ofB = keys[b * PARTS + part];
      if (ofA != ofB) {
        return ofA < ofB;
      }
    }
    return false;
  }

  private void swap(int a, int b) {
    for (int part = 0; part < PARTS; part++) {
      double ofA = keys[a * PARTS + part];
      keys[a * PARTS + part] = keys[b * PARTS + part];
      keys[b * PARTS + part] = ofA;
    }
    Collections.swap(flows, a, b);
    Collections.swap(seats, a, b);
    seats.get(a).index = a;
    seats.get(b).index = b;
  }
}
