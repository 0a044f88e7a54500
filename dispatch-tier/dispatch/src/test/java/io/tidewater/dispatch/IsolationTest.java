package io.tidewater.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class IsolationTest {
  static Stream<Named<Workload>> workloads() {
    return Workloads.small().stream().map(workload -> Named.of(workload.name(), workload));
  }

  @ParameterizedTest(name = "{0}")
  @MethodSource("workloads")
  void healthyTypesKeepUpAndBacklogsDrainWithNoConfiguration(Workload workload) {
    var model = new Model(workload, 1);
    assertThat(model.run()).isNotEmpty().allMatch(Model.Result::ok);
    assertThat(model.rig.nodes).allMatch(node -> node.peakBytes <= workload.memoryBytes());
  }
}
