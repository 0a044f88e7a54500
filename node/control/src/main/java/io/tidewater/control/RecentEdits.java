package io.tidewater.control;

import io.tidewater.protocol.ClusterMap.Member;
import io.tidewater.protocol.Definitions.Scheduled;
import io.tidewater.protocol.Policy;
import io.tidewater.protocol.Schedule;
import io.tidewater.protocol.message.ControlRequest.ChangePolicy;
import io.tidewater.protocol.message.ControlRequest.Edit;
import io.tidewater.protocol.message.ControlRequest.PutLimit;
import io.tidewater.protocol.message.ControlRequest.PutSchedule;
import io.tidewater.protocol.message.ControlRequest.SetDuty;
import io.tidewater.protocol.wire.Codec;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** When each policy, limit, schedule and duty last changed, so that a late edit undoes nothing. */
final class RecentEdits {
  private static final int REMEMBERED_MAX = 4_096;
  private static final Codec<Schedule> SCHEDULES = Codec.of(Schedule.class);

  /** The version on top of which each was last changed, oldest first. */
  private final LinkedHashMap<List<Object>, Long> changedOn = new LinkedHashMap<>();

  /** Anything may have changed up to this version. Null until this leader's first edit. */
  private @Nullable Long knownSince;

  /** Whether the edit may be made now, in which case it counts as made. */
  boolean admit(Edit edit, Draft draft) {
    long version = draft.base().version();
    if (knownSince == null) {
      knownSince = version;
    }
    if (changesNothing(edit, draft)) {
      return true;
    }
    List<Object> target = targetOf(edit);
    Long known = edit.knownVersion();
    if (known != null && (known < knownSince || known <= changedOn.getOrDefault(target, -1L))) {
      return false;
    }
    changedOn.putLast(target, version);
    if (changedOn.size() > REMEMBERED_MAX) {
      knownSince = changedOn.pollFirstEntry().getValue() + 1;
    }
    return true;
  }

  /** A fleet that all sets the same policy as it starts then need not take turns. */
  private static boolean changesNothing(Edit edit, Draft draft) {
    return switch (edit) {
      case ChangePolicy change -> {
        Policy before = draft.policy(change.name());
        yield change.change().applyTo(before).equals(before);
      }
      case PutLimit put ->
          Objects.equals(put.limit(), draft.definitions().limits().get(put.name()));
      case PutSchedule put -> {
        Scheduled before = draft.definitions().schedules().get(put.name());
        yield Arrays.equals(
            bytesOf(before == null ? null : before.schedule()), bytesOf(put.schedule()));
      }
      case SetDuty set -> {
        Member member = draft.findMember(set.node());
        yield member == null || member.duty() == set.duty();
      }
    };
  }

  private static byte[] bytesOf(@Nullable Schedule schedule) {
    return schedule == null ? new byte[0] : SCHEDULES.encode(schedule);
  }

  private static List<Object> targetOf(Edit edit) {
    Object name =
        switch (edit) {
          case ChangePolicy change -> change.name();
          case PutLimit put -> put.name();
          case PutSchedule put -> put.name();
          case SetDuty set -> set.node();
        };
    return List.of(edit.getClass(), name);
  }
}
