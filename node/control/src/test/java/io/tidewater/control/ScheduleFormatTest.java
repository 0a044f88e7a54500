package io.tidewater.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.NewJob;
import io.tidewater.protocol.Schedule;
import io.tidewater.protocol.message.ControlRequest.PutSchedule;
import io.tidewater.protocol.message.Refusal.Rejected;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** A node of the last release stops at a stored schedule that it cannot read. */
class ScheduleFormatTest {
  @Test
  void aRangeFromSundayWaitsForFormatFour() {
    assertThat(put("0 9 * * sun-thu", 3))
        .isNotNull()
        .extracting(Rejected::message)
        .asString()
        .contains("SUN", "raise-format");
    assertThat(put("0 9 * * 0-THU", 3)).isNull();
    assertThat(put("0 9 * * FRI-SUN", 3)).isNull();
    assertThat(put("0 9 * * sun-thu", 4)).isNull();
  }

  private static @Nullable Rejected put(String cron, int format) {
    var map =
        new ClusterMap(
            1, 1, format, 1, List.of(), List.of(), List.of(), Map.of(), Map.of(), List.of(),
            List.of(), List.of(), 1, List.of(), null);
    var job = new NewJob("", "q", "t", 0, 0, Map.of(), new byte[0]);
    var request = new PutSchedule(1, "workdays", new Schedule(cron, "UTC", 0, job));
    return Operations.validate(request, map);
  }
}
