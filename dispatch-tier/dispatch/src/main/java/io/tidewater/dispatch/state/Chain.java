package io.tidewater.dispatch.state;

import io.tidewater.platform.Invariant;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An ordered set whose members bring their own links. Every job passes through several, and in a
 * {@code LinkedHashSet} the table and its entry are each a cache miss.
 */
public final class Chain<T> {
  /** A member's place, in one chain at a time. */
  public static final class Link<T> {
    private final T member;
    private @Nullable Chain<T> chain;
    private @Nullable Link<T> before;
    private @Nullable Link<T> after;

    Link(T member) {
      this.member = member;
    }
  }

  private @Nullable Link<T> first;
  private @Nullable Link<T> last;
  private int size;

  public int size() {
    return size;
  }

  public boolean isEmpty() {
    return size == 0;
  }

  /** Only if it is not empty. */
  public T first() {
    return Objects.requireNonNull(first).member;
  }

  /** The chain must not change meanwhile. */
  public Stream<T> stream() {
    return Stream.iterate(first, Objects::nonNull, link -> Objects.requireNonNull(link).after)
        .map(link -> Objects.requireNonNull(link).member);
  }

  /** A member keeps its place. */
  public void add(Link<T> link) {
    if (link.chain != this) {
      insert(link, last, null);
    }
  }

  void addFirst(Link<T> link) {
    insert(link, null, first);
  }

  /** Does nothing unless it is a member. */
  public void remove(Link<T> link) {
    if (link.chain == this) {
      join(link.before, link.after);
      link.chain = null;
      link.before = null;
      link.after = null;
      size--;
    }
  }

  private void insert(Link<T> link, @Nullable Link<T> before, @Nullable Link<T> after) {
    Invariant.check(link.chain == null, "a link is in one chain at most", this);
    link.chain = this;
    join(before, link);
    join(link, after);
    size++;
  }

  private void join(@Nullable Link<T> before, @Nullable Link<T> after) {
    if (before == null) {
      first = after;
    } else {
      before.after = after;
    }
    if (after == null) {
      last = before;
    } else {
      after.before = before;
    }
  }
}
