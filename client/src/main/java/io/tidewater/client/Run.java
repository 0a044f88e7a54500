package io.tidewater.client;

import io.tidewater.client.core.Chain;
import io.tidewater.client.core.Lease;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/** One call of a handler, which another thread may cut short. */
final class Run extends Chain.Member<Run> {
  /** Why a handler is told to stop. */
  enum Cut {
    OVERRAN,
    SHUTDOWN
  }

  /** What a handler's thread waits for before it begins. */
  interface Gate {
    /** Throws if the job may no longer start. */
    void awaitFresh() throws InterruptedException, ExecutionException;

    void awaitTelling() throws InterruptedException;
  }

  static final String OVERRAN = "the job ran longer than max_run_ms";

  final LeasedJob job;
  final CompletableFuture<Boolean> ended = new CompletableFuture<>();
  final Lease lease;
  private final long madeAtNanos = System.nanoTime();
  private @Nullable Thread thread;
  private @Nullable CompletionStage<?> stage;
  private @Nullable Cut cut;
  private boolean leftInterrupted;
  private boolean begun;

  Run(Lease lease) {
    this.lease = lease;
    job = new LeasedJob(lease);
  }

  /** Returns what the handler threw, if anything. */
  @Nullable Throwable call(Gate gate, Handler handler) {
    try {
      enter();
      gate.awaitFresh();
      if (!beginLease()) {
        throw JobFailure.release();
      }
      if (lease.canExpire()) {
        gate.awaitTelling();
        gate.awaitFresh();
      }
      markBegun();
      job.expand();
      handler.handle(job);
      return null;
    } catch (Throwable thrown) {
      return thrown;
    } finally {
      leave();
    }
  }

  /** False if it has waited too long or is lost, and must not run. */
  boolean beginLease() {
    return lease.begin((System.nanoTime() - madeAtNanos) / 1_000_000);
  }

  /**
   * For a bulk call on this thread. False if the job was cut short, or its payload is unreadable.
   */
  synchronized boolean joinCall() {
    if (cut != null) {
      return false;
    }
    begun = true;
    try {
      job.expand();
    } catch (JobFailure unreadable) {
      job.setFailure(unreadable);
      return false;
    }
    thread = Thread.currentThread();
    return true;
  }

  synchronized void leaveCall(boolean wasInterrupted) {
    thread = null;
    leftInterrupted = wasInterrupted;
  }

  CompletionStage<?> begin(AsyncHandler handler) throws Exception {
    markBegun();
    job.expand();
    CompletionStage<?> started = handler.handle(job);
    synchronized (this) {
      stage = started;
    }
    return started;
  }

  /** Interrupts the handler's thread, or cancels its stage. The first reason stands. */
  void cut(Cut reason) {
    CompletionStage<?> toCancel;
    synchronized (this) {
      cut = cut == null ? reason : cut;
      if (thread != null) {
        thread.interrupt();
      }
      toCancel = stage;
    }
    try {
      if (toCancel instanceof Future<?> future) {
        future.cancel(true);
      }
    } catch (RuntimeException e) {
      // A stage need not allow that. It is then given up on, as is a thread that takes no notice.
    }
  }

  synchronized boolean holdsThread() {
    return thread != null;
  }

  /** Whether the handler ended with its thread's interrupt flag set. */
  synchronized boolean leftInterrupted() {
    return leftInterrupted;
  }

  /** What becomes of the job, now that its handler has returned. Null if it is complete. */
  @Nullable JobFailure failureOfReturn() {
    // A handler that was told to stop may return with its work half done.
    if (reason() != null || job.wasToldLost()) {
      return failureOf(JobFailure.retry(OVERRAN));
    }
    return leftInterrupted() ? JobFailure.retry("the handler returned while interrupted") : null;
  }

  /** What becomes of the job, now that its handler has thrown this. */
  JobFailure failureOf(Throwable thrown) {
    Throwable cause = unwrap(thrown);
    Cut reason = reason();
    JobFailure chosen = cause instanceof JobFailure failure ? failure : null;
    if (!hasBegun() || reason == Cut.SHUTDOWN || (reason == null && job.wasToldLost())) {
      // Code that is interrupted throws all manner of things, and none is the job's fault.
      return chosen != null && chosen.isRelease() ? chosen : JobFailure.release();
    }
    if (chosen != null) {
      return chosen;
    }
    return JobFailure.retry((reason == Cut.OVERRAN ? OVERRAN + ": " : "") + describe(cause));
  }

  /** Stands in for what a handler that will not end has not thrown, and shows where it is. */
  synchronized Throwable whereabouts() {
    Throwable here = new IllegalStateException("the handler did not stop when it was told to");
    here.setStackTrace(thread == null ? new StackTraceElement[0] : thread.getStackTrace());
    return here;
  }

  private synchronized @Nullable Cut reason() {
    return cut;
  }

  synchronized boolean hasBegun() {
    return begun;
  }

  private synchronized void enter() {
    if (cut != null) {
      // It was cut short while it waited for a thread.
      throw JobFailure.release();
    }
    thread = Thread.currentThread();
  }

  private synchronized void markBegun() {
    if (cut != null) {
      throw JobFailure.release();
    }
    begun = true;
  }

  private synchronized void leave() {
    thread = null;
    // An interrupt meant for this job must not reach the next one on a pooled thread.
    leftInterrupted = Thread.interrupted();
  }

  private static Throwable unwrap(Throwable thrown) {
    Throwable cause = thrown.getClass() == CompletionException.class ? thrown.getCause() : null;
    return cause == null ? thrown : cause;
  }

  /** The error is kept with the job rather than logged, since it may quote the payload. */
  private static String describe(Throwable thrown) {
    try {
      StringWriter text = new StringWriter();
      thrown.printStackTrace(new PrintWriter(text));
      String trace = text.toString().strip();
      return trace.isEmpty() ? thrown.getClass().getName() : trace;
    } catch (Throwable unprintable) {
      return thrown.getClass().getName() + ", whose description threw " + unprintable.getClass();
    }
  }
}
