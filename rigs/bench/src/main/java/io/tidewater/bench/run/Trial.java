package io.tidewater.bench.run;

import io.tidewater.bench.load.Generator;
import io.tidewater.bench.workload.Workload;
import io.tidewater.bench.workload.WorkloadParser;

/**
 * What all processes of one run agree on.
 *
 * @param run a number that no other run on the cluster has
 */
public record Trial(byte[] workloadJson, double scale, long seed, long run) {
  public Workload workload() {
    return WorkloadParser.parse(workloadJson, scale, seed);
  }

  String queue() {
    return Generator.queueOf(run);
  }
}
