package io.tidewater.bench.run;

import io.tidewater.bench.plan.Payloads;
import io.tidewater.bench.web.Door;
import io.tidewater.bench.workload.Workload;
import io.tidewater.bench.workload.WorkloadParser;

/**
 * What all processes of one run agree on.
 *
 * @param run a number that no other run on the cluster has
 */
public record Trial(byte[] workloadJson, double scale, long seed, long run, Door door) {
  public Workload workload() {
    return WorkloadParser.parse(workloadJson, scale, seed);
  }

  Payloads payloads(Workload workload) {
    return new Payloads(seed, run, workload.typeCount(), door.overHttp());
  }

  String queue() {
    return Payloads.queueOf(run);
  }
}
