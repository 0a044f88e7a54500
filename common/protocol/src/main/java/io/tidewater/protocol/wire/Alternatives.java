package io.tidewater.protocol.wire;

import java.util.ArrayDeque;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A tag, then the record that has it, from among some sealed families. */
final class Alternatives extends Layout {
  private record Tagged(int tag, Layout layout) {}

  private final IdentityHashMap<Class<?>, Tagged> byClass;
  private final @Nullable Layout[] byTag;

  private Alternatives(IdentityHashMap<Class<?>, Tagged> byClass, boolean extensible, int tagMax) {
    super(extensible);
    this.byClass = byClass;
    byTag = new Layout[tagMax + 1];
    for (Tagged each : byClass.values()) {
      if (byTag[each.tag()] != null) {
        throw new IllegalArgumentException("two records have the tag " + each.tag());
      }
      byTag[each.tag()] = each.layout();
    }
  }

  static Layout of(List<? extends Class<?>> families) {
    IdentityHashMap<Class<?>, Tagged> byClass = new IdentityHashMap<>();
    boolean extensible = false;
    int tagMax = 0;
    ArrayDeque<Class<?>> pending = new ArrayDeque<>(families);
    for (Class<?> type = pending.poll(); type != null; type = pending.poll()) {
      if (type.isSealed()) {
        Collections.addAll(pending, type.getPermittedSubclasses());
      } else {
        Tag tag = type.getAnnotation(Tag.class);
        if (tag == null || tag.value() < 0) {
          throw new IllegalArgumentException(type + " needs a @Tag that is not negative");
        }
        Layout layout = Layouts.of(type);
        byClass.put(type, new Tagged(tag.value(), layout));
        extensible |= layout.isExtensible();
        tagMax = Math.max(tagMax, tag.value());
      }
    }
    return new Alternatives(byClass, extensible, tagMax);
  }

  @Override
  public void write(Output out, Object value) {
    Tagged tagged =
        Objects.requireNonNull(byClass.get(value.getClass()), value.getClass().getName());
    out.writeLong(tagged.tag());
    tagged.layout().write(out, value);
  }

  @Override
  public Object read(Input in) {
    return readTag(in).read(in);
  }

  @Override
  public void skip(Input in) {
    readTag(in).skip(in);
  }

  private Layout readTag(Input in) {
    long tag = in.readLong();
    Layout layout = tag >= 0 && tag < byTag.length ? byTag[(int) tag] : null;
    if (layout == null) {
      throw new UnsupportedException("tag " + tag);
    }
    return layout;
  }
}
