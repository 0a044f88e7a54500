package io.tidewater.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.Definitions;
import io.tidewater.protocol.Definitions.Scheduled;
import io.tidewater.protocol.NewJob;
import io.tidewater.protocol.Schedule;
import io.tidewater.protocol.ZoneOffsets;
import io.tidewater.protocol.message.ControlRequest.PutSchedule;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class ZonePlanTest {
  private static final long NOW = 1_800_000_000_000L;
  private static final NewJob JOB = new NewJob("", "q", "t", 0, 0, Map.of(), new byte[100]);
  private static final Schedule PARIS = new Schedule("0 9 * * *", "Europe/Paris", 0, JOB);

  private static Draft draftWith(Map<String, Scheduled> schedules) {
    return new Draft(ClusterMap.NONE.with(new Definitions(Map.of(), schedules)));
  }

  @Test
  void aNewScheduleIsStoredWithItsZonesOffsets() {
    Draft draft = draftWith(Map.of());
    assertThat(DefinitionOperations.put(new PutSchedule(1, "s", PARIS), draft, NOW)).isNull();
    assertThat(draft.definitions().schedules().values())
        .singleElement()
        .matches(each -> each.offsets() != null);
  }

  @Test
  void theSchedulesOfAnEarlierReleaseGetTheirsInSmallSteps() {
    Map<String, Scheduled> schedules = new TreeMap<>();
    for (int i = 0; i < 300; i++) {
      schedules.put("s" + i, new Scheduled(PARIS, NOW - 1));
    }
    ZonePlan plan = new ZonePlan();
    int steps = 0;
    for (Draft draft = draftWith(schedules); ; draft = draftWith(schedules), steps++) {
      plan.plan(draft, NOW);
      if (!draft.hasChanges()) {
        break;
      }
      schedules = draft.definitions().schedules();
    }
    assertThat(steps).isGreaterThan(1);
    assertThat(schedules.values()).hasSize(300).allMatch(each -> each.offsets() != null);
  }

  @Test
  void aLeaderThatLacksAZoneKeepsItsScheduleAndTakesItAgain() {
    var schedule = new Schedule("0 9 * * *", "No/Such_Zone", 0, JOB);
    var offsets = new ZoneOffsets("2099a", List.of(new ZoneOffsets.Span(0, 3_600)));
    Draft draft = draftWith(Map.of("s", new Scheduled(schedule, NOW - 1, offsets)));
    var again = new PutSchedule(1, "s", schedule);

    new ZonePlan().plan(draft, NOW);

    assertThat(DefinitionOperations.check(again)).isNull();
    assertThat(DefinitionOperations.put(again, draft, NOW)).isNull();
    assertThat(draft.hasChanges()).isFalse();
    assertThat(DefinitionOperations.reply(1, draft.base(), "s", NOW).defined().nextTickMillis())
        .containsEntry("s", NOW + 86_400_000);
    assertThat(DefinitionOperations.put(new PutSchedule(2, "new", schedule), draft, NOW))
        .isNotNull();
  }
}
