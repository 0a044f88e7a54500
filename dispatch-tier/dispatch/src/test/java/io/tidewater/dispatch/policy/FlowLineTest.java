package io.tidewater.dispatch.policy;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class FlowLineTest {
  private record Member(Flow<Demand> flow, FlowLine.Seat seat, int major, int middle, int minor) {}

  private static final Comparator<Member> ORDER =
      Comparator.comparingInt(Member::major)
          .thenComparingInt(Member::middle)
          .thenComparingInt(Member::minor)
          .thenComparingLong(member -> member.flow().id());

  @Test
  @SuppressWarnings("NullAway") // A line never looks at a flow's demand.
  void theLeastKeyIsFirstAsALineGrowsAndEmpties() {
    Random random = new Random(1);
    FlowLine<Demand> line = new FlowLine<>();
    List<Member> members = new ArrayList<>();
    for (int step = 0; step < 10_000; step++) {
      boolean grows = step / 1_000 % 2 == 0;
      if (members.isEmpty() || random.nextInt(10) < (grows ? 7 : 2)) {
        var member =
            new Member(
                new Flow<>(null, step * 7_919L % 10_007, new Lag()),
                new FlowLine.Seat(),
                random.nextInt(3),
                random.nextInt(-2, 2),
                random.nextInt(4));
        line.add(member.flow(), member.seat(), member.major(), member.middle(), member.minor());
        members.add(member);
      } else {
        Member leaving =
            random.nextBoolean()
                ? Collections.min(members, ORDER)
                : members.get(random.nextInt(members.size()));
        line.remove(leaving.seat());
        members.remove(leaving);
      }
      assertThat(line.size()).isEqualTo(members.size());
      if (!members.isEmpty()) {
        assertThat(line.first()).isSameAs(Collections.min(members, ORDER).flow());
      }
    }
  }
}
