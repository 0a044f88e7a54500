package io.tidewater.protocol.wire;

import java.lang.reflect.Type;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The layouts of the types that hold no other. */
final class Scalars {
  private static final Layout LONG =
      new Layout(false) {
        @Override
        public void write(Output out, Object value) {
          out.writeLong((Long) value);
        }

        @Override
        public Object read(Input in) {
          return in.readLong();
        }

        @Override
        public void skip(Input in) {
          in.readLong();
        }
      };

  private static final Layout INT =
      new Layout(false) {
        @Override
        public void write(Output out, Object value) {
          out.writeInt((Integer) value);
        }

        @Override
        public Object read(Input in) {
          return in.readInt();
        }

        @Override
        public void skip(Input in) {
          in.readInt();
        }
      };

  private static final Layout BOOLEAN =
      new Layout(false) {
        @Override
        public void write(Output out, Object value) {
          out.writeBoolean((Boolean) value);
        }

        @Override
        public Object read(Input in) {
          return in.readBoolean();
        }

        @Override
        public void skip(Input in) {
          in.readBoolean();
        }
      };

  private static final Layout DOUBLE =
      new Layout(false) {
        @Override
        public void write(Output out, Object value) {
          out.writeDouble((Double) value);
        }

        @Override
        public Object read(Input in) {
          return in.readDouble();
        }

        @Override
        public void skip(Input in) {
          in.readDouble();
        }
      };

  private static final Layout BYTES =
      new Layout(false) {
        @Override
        public void write(Output out, Object value) {
          out.writeBytes((byte[]) value);
        }

        @Override
        public Object read(Input in) {
          return in.readBytes();
        }

        @Override
        public void skip(Input in) {
          in.skipBytes();
        }
      };

  private static final Layout STRING =
      new Layout(false) {
        @Override
        public void write(Output out, Object value) {
          out.writeString((String) value);
        }

        @Override
        public Object read(Input in) {
          return in.readString();
        }

        @Override
        public void skip(Input in) {
          in.skipBytes();
        }
      };

  /** As differences, since most such arrays are runs of nearby sequence numbers. */
  private static final Layout LONGS =
      new Layout(false) {
        @Override
        public void write(Output out, Object value) {
          long[] values = (long[]) value;
          out.writeLong(values.length);
          long previous = 0;
          for (long each : values) {
            out.writeLong(each - previous);
            previous = each;
          }
        }

        @Override
        public Object read(Input in) {
          long[] values = new long[in.readCount()];
          long previous = 0;
          for (int i = 0; i < values.length; i++) {
            previous += in.readLong();
            values[i] = previous;
          }
          return values;
        }

        @Override
        public void skip(Input in) {
          for (int i = in.readCount(); i > 0; i--) {
            in.readLong();
          }
        }
      };

  private static final Map<Type, Layout> BY_TYPE =
      Map.ofEntries(
          Map.entry(long.class, LONG),
          Map.entry(Long.class, LONG),
          Map.entry(int.class, INT),
          Map.entry(Integer.class, INT),
          Map.entry(boolean.class, BOOLEAN),
          Map.entry(Boolean.class, BOOLEAN),
          Map.entry(double.class, DOUBLE),
          Map.entry(Double.class, DOUBLE),
          Map.entry(byte[].class, BYTES),
          Map.entry(long[].class, LONGS),
          Map.entry(String.class, STRING));

  private Scalars() {}

  static @Nullable Layout of(Type type) {
    return BY_TYPE.get(type);
  }
}
