package io.tidewater.client.core;

import java.util.Iterator;
import java.util.NoSuchElementException;
import java.util.Spliterator;
import java.util.Spliterators;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;

/**
 * A set in the order of joining, whose members hold its links and so are in one chain at a time. A
 * client is mostly idle, so it finds a hashed set's table and nodes outside the processor's cache.
 */
@SuppressWarnings("ReferenceEquality")
public final class Chain<T extends Chain.Member<T>> implements Iterable<T> {
  /** Its fields are the chain's. */
  public abstract static class Member<T extends Member<T>> {
    private @Nullable Chain<T> chain;
    private @Nullable T older;
    private @Nullable T newer;
  }

  private @Nullable T oldest;
  private @Nullable T newest;
  private int size;

  public void add(T added) {
    Member<T> member = added;
    if (member.chain != null) {
      throw new IllegalStateException("it is in a chain already");
    }
    member.chain = this;
    member.older = newest;
    if (newest == null) {
      oldest = added;
    } else {
      linksOf(newest).newer = added;
    }
    newest = added;
    size++;
  }

  /** Returns whether it was here. */
  public boolean remove(Member<T> member) {
    if (member.chain != this) {
      return false;
    }
    if (member.older == null) {
      oldest = member.newer;
    } else {
      linksOf(member.older).newer = member.newer;
    }
    if (member.newer == null) {
      newest = member.older;
    } else {
      linksOf(member.newer).older = member.older;
    }
    member.chain = null;
    member.older = null;
    member.newer = null;
    size--;
    return true;
  }

  public void clear() {
    while (oldest != null) {
      remove(oldest);
    }
  }

  public boolean contains(Member<T> member) {
    return member.chain == this;
  }

  public @Nullable T oldest() {
    return oldest;
  }

  public @Nullable T after(Member<T> member) {
    return member.newer;
  }

  public int size() {
    return size;
  }

  public boolean isEmpty() {
    return size == 0;
  }

  public Stream<T> stream() {
    return StreamSupport.stream(
        Spliterators.spliterator(iterator(), size, Spliterator.ORDERED), false);
  }

  /** Only the member that it gave last may leave meanwhile. */
  @Override
  public Iterator<T> iterator() {
    return new Iterator<>() {
      private @Nullable T next = oldest;

      @Override
      public boolean hasNext() {
        return next != null;
      }

      @Override
      public T next() {
        T member = next;
        if (member == null) {
          throw new NoSuchElementException();
        }
        next = linksOf(member).newer;
        return member;
      }
    };
  }

  private Member<T> linksOf(T member) {
    return member;
  }
}
