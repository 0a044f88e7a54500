package io.tidewater.dispatch;

import java.util.List;
import java.util.Map;
import java.util.Set;

/** The parts of a workload file (workloads/FORMAT.md) that bear on scheduling. */
record Workload(
    String name,
    int seconds,
    long memoryBytes,
    List<Group> groups,
    Map<String, Steps> downstreams,
    Fleet fleet,
    List<Condition> conditions) {

  /** Pairs of a time in seconds and the value from then on. */
  record Steps(double... pairs) {
    static Steps of(double value) {
      return new Steps(0, value);
    }

    double at(double seconds) {
      int i = 0;
      while (i + 2 < pairs.length && pairs[i + 2] <= seconds) {
        i += 2;
      }
      return pairs[i + 1];
    }

    Steps times(double factor) {
      double[] scaled = pairs.clone();
      for (int i = 1; i < scaled.length; i += 2) {
        scaled[i] *= factor;
      }
      return new Steps(scaled);
    }
  }

  record Lognormal(double medianMillis, double p99Millis, double capMillis) {}

  static final class Group {
    final String name;
    final int types;
    final double zipf;
    final Steps jobsPerSecond;
    final Lognormal handler;
    final List<String> calls;
    double failShare = 0.002;
    double delayShare;
    int payloadBytesMin = 2_048;
    int payloadBytesMax = 8_192;
    int reshuffleEverySeconds;
    Steps handlerFactor = Steps.of(1);

    /** Jobs arrive together at multiples of this. */
    long beatNanos = 1;

    Group(String name, int types, double zipf, Steps rate, Lognormal handler, String... calls) {
      this.name = name;
      this.types = types;
      this.zipf = zipf;
      this.jobsPerSecond = rate;
      this.handler = handler;
      this.calls = List.of(calls);
    }

    Group with(double fails, double delays) {
      failShare = fails;
      delayShare = delays;
      return this;
    }

    Group withPayloads(int min, int max) {
      payloadBytesMin = min;
      payloadBytesMax = max;
      return this;
    }

    Group reshuffledEvery(int seconds) {
      reshuffleEverySeconds = seconds;
      return this;
    }

    Group slowedBy(Steps factor) {
      handlerFactor = factor;
      return this;
    }

    Group inBurstsEvery(long millis) {
      beatNanos = millis * Nanos.MILLI;
      return this;
    }
  }

  /** How far the servers are from ideal. Each stands still about every other second. */
  record Strain(int pauseMillisMax, int dispatcherPauseMillisMax, long readNanosPerJob) {
    Strain(int pauseMillisMax, long readNanosPerJob) {
      this(pauseMillisMax, pauseMillisMax / 4, readNanosPerJob);
    }

    static final Strain NONE = new Strain(0, 10_000);
  }

  /** The workers, and the cluster that feeds them. {@code dispatchers} is the queue's width. */
  record Fleet(
      int workers, int slots, boolean polls, Steps dispatchers, int shards, Strain strain) {
    Fleet(int workers, int slots, boolean polls, int dispatchers) {
      this(workers, slots, polls, Steps.of(dispatchers), 12, Strain.NONE);
    }

    /** Three nodes with a shard each, so that two dispatchers get unequal shares. */
    Fleet onThreeNodes(Steps width, Strain newStrain) {
      return new Fleet(workers, slots, polls, width, 3, newStrain);
    }

    Fleet(int workers, int slots) {
      this(workers, slots, false, 1);
    }
  }

  sealed interface Condition {
    int from();

    int to();
  }

  record Wait(Set<String> groups, int from, int to, double p, boolean eachType, double maxMillis)
      implements Condition {}

  record DownstreamUse(String downstream, int from, int to, double min) implements Condition {}

  record BacklogBound(int from, int to, double max) implements Condition {}

  /** The share of the fleet's slots that the group holds. */
  record SlotShare(String group, int from, int to, double min) implements Condition {}

  Workload with(String newName, Fleet newFleet) {
    return new Workload(newName, seconds, memoryBytes, groups, downstreams, newFleet, conditions);
  }

  Workload withMemory(String newName, long bytes) {
    return new Workload(newName, seconds, bytes, groups, downstreams, fleet, conditions);
  }
}
