package io.tidewater.gateway.api;

import io.tidewater.gateway.http.HttpError;
import io.tidewater.gateway.http.Request;
import io.tidewater.protocol.Origin;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;

/** Reads the headers with which a producer numbers its jobs, so that it can resend them safely. */
final class Origins {
  static final String TIME = "tidewater-time";

  private static final String SENDER = "tidewater-sender";
  private static final String SERIALS = "tidewater-serials";
  private static final String RESENT = "tidewater-resent";
  private static final String SHORT_LIVED = "tidewater-short-lived";

  /** Odd, so that no two serials of a sender give one number. */
  private static final long SPREAD = 0x9E3779B97F4A7C15L;

  /** Shards could have forgotten a later copy of a request that has waited for much longer. */
  private static final long AGE_MILLIS_MAX = 60_000;

  private Origins() {}

  /** One for each of so many jobs. */
  static List<Origin> of(Request request, int jobs) {
    String sender = request.header(SENDER);
    String serials = request.header(SERIALS);
    if (sender == null && serials == null) {
      return Collections.nCopies(jobs, Origin.NONE);
    }
    if (sender == null || serials == null || !sender.matches("\\p{XDigit}{16}")) {
      throw HttpError.invalid(SENDER + " must be 16 hexadecimal digits, and come with " + SERIALS);
    }
    int floorEnd = serials.indexOf(';');
    String[] steps = serials.substring(floorEnd + 1).split(",", -1);
    if (steps.length > Math.max(1, jobs)) {
      throw HttpError.invalid(SERIALS + " has more numbers than there are jobs");
    }
    long id = HexFormat.fromHexDigitsToLong(sender);
    long floor = positive(SERIALS, floorEnd < 0 ? steps[0] : serials.substring(0, floorEnd));
    if (floor > positive(SERIALS, steps[0])) {
      throw HttpError.invalid(SERIALS + " has a floor above its first serial");
    }
    String resent = request.header(RESENT);
    if (resent != null && !resent.matches("[0-9]{1,9}")) {
      throw HttpError.invalid(RESENT + " must be a count of jobs");
    }
    int resentJobs = resent == null ? 0 : Integer.parseInt(resent);
    Origin.Doubt ofNewJobs = resent == null ? Origin.Doubt.NOTHING : Origin.Doubt.OTHER_JOBS;
    List<Origin> origins = new ArrayList<>(jobs);
    long serial = 0;
    for (int i = 0; i < jobs; i++) {
      serial += i < steps.length ? positive(SERIALS, steps[i]) : 1;
      origins.add(
          new Origin(id, floor, serial, i < resentJobs ? Origin.Doubt.THIS_JOB : ofNewJobs));
    }
    return origins;
  }

  /** Whether the sender ends with its web request, and so is one of too many to keep in memory. */
  static boolean isShortLived(Request request) {
    return request.header(SHORT_LIVED) != null && request.header(SENDER) != null;
  }

  /** Shards record such a job on disk, as they do an SQS call, and keep no mark of its sender. */
  static Origin asCall(Origin numbered) {
    return Origin.ofCall(numbered.sender() + numbered.serial() * SPREAD);
  }

  static boolean isTooOld(Request request, long nowMillis) {
    String sentAt = request.header(TIME);
    return sentAt != null && nowMillis - positive(TIME, sentAt) > AGE_MILLIS_MAX;
  }

  /** The bound keeps a batch's sum from overflowing. */
  private static long positive(String header, String text) {
    try {
      long value = Long.parseLong(text.strip());
      if (value > 0 && value < Long.MAX_VALUE / BatchForms.ITEMS_MAX) {
        return value;
      }
    } catch (NumberFormatException e) {
      // Refused below, like a number out of range.
    }
    throw HttpError.invalid(header + " must hold positive numbers of at most 13 digits");
  }
}
