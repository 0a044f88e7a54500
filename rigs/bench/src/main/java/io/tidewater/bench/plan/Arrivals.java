package io.tidewater.bench.plan;

import io.tidewater.bench.workload.Schedule;
import io.tidewater.bench.workload.Workload;
import io.tidewater.bench.workload.Workload.Repeat;
import java.util.Comparator;
import java.util.Iterator;
import java.util.NoSuchElementException;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * Every send of a workload, in order of time. Each generator process walks all of it and sends its
 * own producers' share, so the jobs are the same however many processes there are.
 */
public final class Arrivals implements Iterator<Send> {
  private final Workload workload;
  private final Schedule offered;
  private final SplittableRandom random;
  private final PriorityQueue<Send> copies =
      new PriorityQueue<>(Comparator.comparingDouble(Send::atSeconds));
  private final double[] sharesUpTo;
  private int step = -1;
  private double stepEndSeconds;
  private double seconds;
  private int numbers;
  private @Nullable Send nextOriginal;

  public Arrivals(Workload workload) {
    this.workload = workload;
    offered = workload.offered();
    random = Draws.ARRIVALS.of(workload.seed(), 0);
    sharesUpTo = new double[workload.groups().size()];
    nextOriginal = drawOriginal();
  }

  public static int count(Workload workload) {
    Arrivals arrivals = new Arrivals(workload);
    arrivals.forEachRemaining(_ -> {});
    return arrivals.numbers;
  }

  @Override
  public boolean hasNext() {
    return nextOriginal != null || !copies.isEmpty();
  }

  @Override
  public Send next() {
    Send original = nextOriginal;
    Send copy = copies.peek();
    if (copy != null && (original == null || copy.atSeconds() < original.atSeconds())) {
      return copies.remove();
    }
    if (original == null) {
      throw new NoSuchElementException();
    }
    nextOriginal = drawOriginal();
    return original;
  }

  /** Sends that wait for their group's beat stand in line with the copies. */
  private @Nullable Send drawOriginal() {
    Send send = draw();
    for (; send != null && send.atSeconds() > send.originalSeconds(); send = draw()) {
      copies.add(send);
    }
    return send;
  }

  private @Nullable Send draw() {
    // A gap that crosses a step is drawn again from there, which a Poisson process allows.
    while (step < 0 || (seconds += gapSeconds()) >= stepEndSeconds) {
      if (!enterNextStep()) {
        return null;
      }
    }
    double pick = random.nextDouble() * sharesUpTo[sharesUpTo.length - 1];
    int group = 0;
    while (group < sharesUpTo.length - 1 && pick >= sharesUpTo[group]) {
      group++;
    }
    double beat = workload.groups().get(group).beatSeconds();
    double sentAt = beat == 0 ? seconds : Math.max(seconds, Math.ceil(seconds / beat) * beat);
    Send original = send(sentAt, group, numbers);
    Repeat repeat = workload.groups().get(group).repeat();
    if (repeat.copies() > 0 && random.nextDouble() < repeat.share().at(seconds)) {
      for (int copy = 0; copy < repeat.copies(); copy++) {
        double at = sentAt + repeat.afterMillis().draw(random) / 1_000;
        if (at < workload.durationSeconds()) {
          copies.add(send(at, group, original.number()));
        }
      }
    }
    return original;
  }

  private Send send(double atSeconds, int group, int original) {
    int number = numbers;
    numbers = Math.incrementExact(numbers);
    return new Send(
        number, atSeconds, random.nextInt(workload.producers()), group, original, seconds);
  }

  private double gapSeconds() {
    double rate = offered.values()[step];
    return rate == 0 ? Double.POSITIVE_INFINITY : random.nextExponential() / rate;
  }

  private boolean enterNextStep() {
    double[] times = offered.times();
    if (++step == times.length) {
      return false;
    }
    seconds = times[step];
    stepEndSeconds = step + 1 < times.length ? times[step + 1] : workload.durationSeconds();
    double sum = 0;
    for (int group = 0; group < sharesUpTo.length; group++) {
      sum += workload.groups().get(group).share().at(seconds);
      sharesUpTo[group] = sum;
    }
    return true;
  }
}
