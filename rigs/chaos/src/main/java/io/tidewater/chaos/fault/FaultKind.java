package io.tidewater.chaos.fault;

import java.util.Arrays;
import java.util.List;
import java.util.Locale;

/** What a run can do to its cluster. docs/internals/chaos.md describes each. */
public enum FaultKind {
  KILL,
  PAUSE,
  RESTART,
  REJOIN,
  CUT_OFF,
  ISOLATE,
  DEPOSED,
  ONE_WAY,
  ONE_LINK,
  REFUSE,
  UNREACHABLE,
  RESET,
  DAMAGE,
  WIPE,
  OLD_DISK,
  OLD_MAJORITY,
  LOST_MAJORITY,
  KILL_ALL,
  FLURRY,
  QUOTA,
  BACKUP,
  DRAIN,
  RESIZE,
  REPLACE;

  public static FaultKind parse(String label) {
    return Arrays.stream(values())
        .filter(kind -> kind.label().equals(label))
        .findFirst()
        .orElseThrow(() ->
            new IllegalArgumentException(
                "no fault is called '" + label + "'; there are " + labels()));
  }

  public static List<String> labels() {
    return Arrays.stream(values()).map(FaultKind::label).toList();
  }

  public String label() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
