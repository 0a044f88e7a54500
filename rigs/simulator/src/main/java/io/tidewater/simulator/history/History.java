package io.tidewater.simulator.history;

import io.tidewater.protocol.EnqueueResult;
import io.tidewater.protocol.Job;
import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.JobView;
import io.tidewater.protocol.NewJob;
import io.tidewater.protocol.Schedule;
import io.tidewater.protocol.Standing;
import io.tidewater.protocol.TypeName;
import io.tidewater.world.Describe;
import io.tidewater.world.World;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The record of one run, and the checks that need nothing but the record so far. */
public final class History {
  /** Queues whose names start with this are left to the reference model. */
  public static final String SCRIPTED = "script";

  static final long NEVER = Long.MAX_VALUE;
  static final long MILLI = 1_000_000;

  /** How long after a node hears a cancel, purge or retry-now it may still take effect. */
  private static final long REMOVAL_REACH_NANOS = 5_000 * MILLI;

  /** A shard's answer about an ID, which must have been true at some moment of its handling. */
  record Sighting(
      long from, long to, @Nullable String queue, @Nullable TypeName name, @Nullable JobKey key) {
    /** With no queue the answer was about all, so it shows the ID free in all but its holder's. */
    @Nullable Sighting in(String audited) {
      if (queue != null && !queue.equals(audited)) {
        return null;
      }
      return name == null || name.queue().equals(audited)
          ? this
          : new Sighting(from, to, audited, null, null);
    }
  }

  private final World world;
  private final List<Submission> submissions = new ArrayList<>();
  private final Map<JobKey, JobStory> stories = new HashMap<>();
  private final Map<String, List<Sighting>> sightings = new HashMap<>();
  private final Map<List<String>, List<Cancel>> cancels = new HashMap<>();
  private final TreeSet<Long> purges = new TreeSet<>();
  private @Nullable TickAudit ticks;
  final Set<JobKey> scriptedKeys = new HashSet<>();
  final EditAudit edits = new EditAudit();
  private long lastRetryNowAt = -NEVER;
  private long skewNanos;
  private long borrowedNanos;
  private int unanswered;

  public History(World world) {
    this.world = world;
  }

  /** Makes a job with a payload of its own, and notes that its enqueue is being called. */
  public Submission submit(
      String id,
      String queue,
      Kind kind,
      long delayMillis,
      int payloadBytes,
      @Nullable Standing standing) {
    int serial = submissions.size();
    byte[] payload = new byte[Integer.BYTES + payloadBytes];
    world.random().nextBytes(payload);
    ByteBuffer.wrap(payload).putInt(serial);
    Map<String, String> headers = serial % 7 == 0 ? Map.of("traceparent", "t" + serial) : Map.of();
    // Nodes never look inside a compressed payload, so claiming to be one is enough.
    int plainBytes = serial % 5 == 0 ? 2 * payload.length : 0;
    long expiresInMillis =
        kind.expires() && world.chance(0.5) ? world.random().nextLong(1, 4_000) : 0;
    NewJob job =
        new NewJob(
            id,
            queue,
            kind.name(),
            delayMillis,
            0,
            headers,
            payload,
            plainBytes,
            expiresInMillis,
            kind == Kind.EDITED,
            standing);
    submissions.add(new Submission(serial, job, now()));
    if (kind == Kind.EDITED) {
      edits.called(submissions.getLast());
    }
    unanswered++;
    return submissions.getLast();
  }

  /** Notes what the client told its caller. */
  public void answered(Submission submission, EnqueueResult.Status answer) {
    // An edit that meets a job is saved as that job's payload.
    boolean replaced = submission.kind == Kind.EDITED && answer == EnqueueResult.Status.DUPLICATE;
    EnqueueResult.Status status = replaced ? EnqueueResult.Status.SAVED : answer;
    Check.EVERY_CALL_ANSWERED.require(submission.answer == null, () -> "twice: " + submission);
    submission.answer = status;
    unanswered--;
    world.count("enqueue " + status);
    if (status == EnqueueResult.Status.SAVED) {
      submission.savedAt = Math.min(submission.savedAt, now());
    }
    Check.REFUSED_ONLY_AT_QUOTA.require(
        status != EnqueueResult.Status.INVALID, submission::toString);
  }

  public static boolean isScripted(String queue) {
    return queue.startsWith(SCRIPTED);
  }

  public int unanswered() {
    return unanswered;
  }

  /** Wall clocks may now disagree, with each other or with their past, by this much more. */
  public void allowSkew(long millis) {
    skewNanos += millis * MILLI;
  }

  /** A node may take its time from a peer, which is exact only to half of a round trip. */
  public void allowBorrowedTime() {
    borrowedNanos = 250 * MILLI;
  }

  /** The weight of the jobs that may have been on disk at any time in the last so long. */
  public long bytesMaybeLive(long withinMillis) {
    long since = now() - withinMillis * MILLI;
    long bytes = 0;
    for (Submission submission : submissions) {
      JobStory last = submission.jobs.isEmpty() ? null : submission.jobs.lastEntry().getValue();
      boolean gone =
          last == null
              ? submission.answer != null && isRefusal(submission.answer)
              : last.finishedBy < since && last.completableAt != NEVER;
      bytes += gone ? 0 : submission.job.payload().length + 256;
    }
    return bytes;
  }

  /** Checks a whole listing of the dead poison jobs, which began at that time. */
  public void listedPoison(long beganAt, List<JobView> listed) {
    Set<JobKey> keys = listed.stream().map(JobView::key).collect(Collectors.toSet());
    for (Submission submission : submissions) {
      for (JobStory story : submission.jobs.values()) {
        // Death is the only way in which a poison job finishes.
        boolean deadThroughout =
            submission.kind == Kind.POISON
                && story.finishedBy < beganAt
                && story.redrivableAt == NEVER
                && !story.deletable;
        Check.DEAD_LETTERS_EXACT.require(
            !deadThroughout || keys.contains(story.key), () -> "a listing left out " + story);
      }
    }
  }

  /** Checks a job wherever it shows up: relayed, delivered or listed. */
  JobStory seen(JobKey key, Job job) {
    Submission submission =
        job.type().equals(Kind.TICK.name()) ? tickOf(job) : submissionOf(job.payload());
    NewJob sent = submission.job;
    Check.PAYLOAD_INTACT.require(
        Arrays.equals(sent.payload(), job.payload())
            && sent.plainBytes() == job.plainBytes()
            && sent.id().equals(job.id())
            && sent.queue().equals(job.queue())
            && sent.type().equals(job.type())
            && sent.headers().equals(job.headers())
            && key.hash() == JobKey.hashOf(sent.id()),
        () -> submission + " came back as " + Describe.value(job));
    JobStory story = stories.computeIfAbsent(key, _ -> new JobStory(key, submission, now()));
    if (submission.kind == Kind.EDITED) {
      edits.seen(submission, key, job.version());
      return story;
    }
    Check.NO_SAVED_JOB_LOST.require(
        story.submission == submission, () -> submission + " took the key of " + story);
    if (submission.jobs.put(key.sequence(), story) == null) {
      checkOnlyRedrivesMadeMore(submission);
    }
    return story;
  }

  /** Jobs of this schedule may show up from now on. */
  public void expect(String name, Schedule schedule) {
    ticks = new TickAudit(name, schedule);
  }

  public void scheduleBegan(long atMillis) {
    Objects.requireNonNull(ticks).began(atMillis);
  }

  /**
   * The ticks up to the latest that has been seen, and at least the first, that have no job yet.
   */
  public List<Long> ticksMissing() {
    return ticks == null ? List.of() : ticks.missing();
  }

  private Submission tickOf(Job job) {
    return Objects.requireNonNull(ticks)
        .submissionOf(
            job,
            expected -> {
              world.count("tick");
              submissions.add(new Submission(submissions.size(), expected, 0));
              return submissions.getLast();
            });
  }

  /** Learns a generated ID, which must never change once it is sent. */
  void named(NewJob sent) {
    Submission submission = submissionOf(sent.payload());
    submission.heardAt = Math.min(submission.heardAt, now());
    if (submission.job.id().isEmpty()) {
      submission.job = sent;
    }
    Check.RESEND_MAKES_ONE_JOB.require(
        submission.job.id().equals(sent.id()), () -> submission + " is resent as " + sent.id());
  }

  Submission submissionOf(byte[] payload) {
    int serial = payload.length < Integer.BYTES ? -1 : ByteBuffer.wrap(payload).getInt();
    Check.PAYLOAD_INTACT.require(
        serial >= 0 && serial < submissions.size(), () -> "nobody sent payload " + serial);
    return submissions.get(serial);
  }

  @Nullable JobStory storyOf(JobKey key) {
    return stories.get(key);
  }

  void sighted(String id, Sighting sighting) {
    sightings.computeIfAbsent(id, _ -> new ArrayList<>()).add(sighting);
  }

  List<Sighting> sightingsOf(String queue, String id) {
    return sightings.getOrDefault(id, List.of()).stream()
        .map(sighting -> sighting.in(queue))
        .filter(Objects::nonNull)
        .toList();
  }

  /** A look-up was refused because several queues have the ID. */
  void ambiguous(String id) {
    long queues =
        submissions.stream()
            .filter(each -> each.job.id().equals(id))
            .map(each -> each.job.queue())
            .distinct()
            .count();
    world.count("ambiguous look-up");
    Check.DEDUP_LINEARIZABLE.require(queues > 1, () -> "only one queue ever had the ID " + id);
  }

  Cancel cancelHeard(String queue, String id, @Nullable JobKey only) {
    Cancel cancel = new Cancel(now(), only);
    cancels.computeIfAbsent(List.of(queue, id), _ -> new ArrayList<>()).add(cancel);
    return cancel;
  }

  void purgeHeard() {
    purges.add(now());
  }

  void retryNowHeard() {
    lastRetryNowAt = now();
  }

  /** Whether a backoff that began then may have been ended. Only the flaky type's ever is. */
  boolean mayBeRetriedNow(Submission submission, long failedAt) {
    return submission.kind == Kind.FLAKY && lastRetryNowAt >= failedAt - REMOVAL_REACH_NANOS;
  }

  /** Whether another payload may have taken the place of this one by that time. */
  boolean mayBeReplacedBy(Submission edit, long time) {
    return edits.withIdOf(edit).stream()
        .anyMatch(other ->
            !other.equals(edit) && other.calledAt <= time && other.savedAt >= edit.calledAt);
  }

  /** When a cancel or purge that could have removed this job was first heard. */
  long removableAt(Submission submission) {
    long from = submission.calledAt - REMOVAL_REACH_NANOS;
    long cancel =
        cancels
            .getOrDefault(List.of(submission.job.queue(), submission.job.id()), List.of())
            .stream()
            .filter(each -> each.heardAt >= from && each.mayRemove(submission))
            .mapToLong(each -> each.heardAt)
            .min()
            .orElse(NEVER);
    Long purge = submission.kind == Kind.SCRAP ? purges.ceiling(from) : null;
    return Math.min(cancel, purge == null ? NEVER : purge);
  }

  List<Submission> submissions() {
    return submissions;
  }

  /** Clocks are read in whole milliseconds, so even true ones may seem two apart. */
  public long clockToleranceNanos() {
    return Math.max(skewNanos, borrowedNanos) + 2 * MILLI;
  }

  long now() {
    return world.nowNanos();
  }

  static boolean isRefusal(EnqueueResult.Status status) {
    return status != EnqueueResult.Status.SAVED && status != EnqueueResult.Status.UNKNOWN;
  }

  static String at(long nanos) {
    return nanos == NEVER ? "never" : String.format(Locale.ROOT, "%.3f", nanos / (double) MILLI);
  }

  private static void checkOnlyRedrivesMadeMore(Submission submission) {
    for (JobStory earlier : submission.jobs.headMap(submission.jobs.lastKey()).values()) {
      Check.RESEND_MAKES_ONE_JOB.require(
          earlier.redrivableAt != NEVER, () -> "one enqueue made " + submission.jobs.values());
    }
  }
}
