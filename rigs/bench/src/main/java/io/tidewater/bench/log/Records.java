package io.tidewater.bench.log;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;

/** Every send, handler run and downstream call of some clients. Times are ticks. */
public final class Records {
  /** A column of {@link #sends} and {@link #runs}. */
  public static final int SEND = 0;

  // Columns of sends. ANSWER is an Answer's code.
  public static final int SENT_AT = 1;
  public static final int ANSWERED_AT = 2;
  public static final int ANSWER = 3;

  // Columns of runs. A run that ended has reported its outcome, and FAILED is 0 or 1.
  public static final int WORKER = 1;
  public static final int ATTEMPT = 2;
  public static final int STARTED_AT = 3;
  public static final int ENDED_AT = 4;
  public static final int FAILED = 5;
  public static final int CONFIRMED_AT = 6;

  // Columns of calls.
  public static final int DOWNSTREAM = 0;
  public static final int GROUP = 1;
  public static final int PASSED_AT = 2;

  /** In place of a send's number, for a run whose payload was not intact. */
  public static final int CORRUPTED = -1;

  public enum Answer {
    NONE(0),
    SAVED(1),
    DUPLICATE(2),
    REFUSED(3);

    private static final Answer[] BY_CODE = {NONE, SAVED, DUPLICATE, REFUSED};

    public final int code;

    Answer(int code) {
      this.code = code;
    }

    public static Answer of(int code) {
      return BY_CODE[code];
    }

    public boolean accepted() {
      return this == SAVED || this == DUPLICATE;
    }
  }

  public final Table sends = new Table(4);
  public final Table runs = new Table(7);
  public final Table calls = new Table(3);

  public void writeTo(DataOutputStream out) throws IOException {
    sends.writeTo(out);
    runs.writeTo(out);
    calls.writeTo(out);
  }

  public void appendFrom(DataInputStream in) throws IOException {
    sends.appendFrom(in);
    runs.appendFrom(in);
    calls.appendFrom(in);
  }
}
