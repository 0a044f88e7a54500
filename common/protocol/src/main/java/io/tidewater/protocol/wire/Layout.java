package io.tidewater.protocol.wire;

/**
 * How the values of one Java type are written and read. It is public only because a record's layout
 * is generated in the record's own package.
 */
public abstract class Layout {
  private final boolean extensible;

  protected Layout(boolean extensible) {
    this.extensible = extensible;
  }

  /** Whether an {@link Extension} is declared anywhere within the type. */
  final boolean isExtensible() {
    return extensible;
  }

  public abstract void write(Output out, Object value);

  public abstract Object read(Input in);

  /** Passes over a value. It checks only what it needs to find the end. */
  public abstract void skip(Input in);
}
