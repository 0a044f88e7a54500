package io.tidewater.bench;

import io.tidewater.bench.workload.Workload;
import io.tidewater.bench.workload.WorkloadParser;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** Small workloads for tests, written as changes to one base. */
public final class Workloads {
  private static final String BASE =
      """
      {"format": 1, "about": "test", "seed": 7, "duration_s": 10, "drain_s": 5, "producers": 3,
       "rate": 1000, "lease_s": 30, "retry_s": [0.05], "dispatch_mb": 16, "disk_gb": 1,
       "downstreams": {"db": 100},
       "groups": [{"name": "a", "types": 4, "zipf": 1, "share": 1, "payload_bytes": 100,
                   "compressible": 0.5, "handler_ms": 0}],
       "pools": [{"name": "p", "workers": 4, "slots": 2, "groups": ["a"]}],
       "pass": []}
      """;

  private Workloads() {}

  /** Takes pairs of a JSON pointer and the JSON to put there, with ' for ". */
  public static byte[] json(String... changes) {
    JsonNode root = JsonMapper.shared().readTree(BASE);
    for (int i = 0; i < changes.length; i += 2) {
      int slash = changes[i].lastIndexOf('/');
      ((ObjectNode) root.at(changes[i].substring(0, slash)))
          .set(
              changes[i].substring(slash + 1),
              JsonMapper.shared().readTree(changes[i + 1].replace('\'', '"')));
    }
    return JsonMapper.shared().writeValueAsBytes(root);
  }

  public static Workload with(String... changes) {
    return WorkloadParser.parse(json(changes), 1, null);
  }
}
