package io.tidewater.platform;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.invoke.MethodHandle;

/** The one way into Linux's C library. */
public final class Linux {
  /** Only what POSIX defines may be linked where this is false. */
  public static final boolean IS_HERE = System.getProperty("os.name").equals("Linux");

  /** The invocation of a linked function. */
  public interface Call {
    long invoke() throws Throwable;
  }

  private Linux() {}

  public static MethodHandle link(String name, MemoryLayout result, MemoryLayout... arguments) {
    return link(name, FunctionDescriptor.of(result, arguments));
  }

  /** For a function that returns at once. It may be given arrays on the heap. */
  public static MethodHandle linkBrief(
      String name, MemoryLayout result, MemoryLayout... arguments) {
    return link(name, FunctionDescriptor.of(result, arguments), Linker.Option.critical(true));
  }

  @SuppressWarnings("restricted")
  private static MethodHandle link(String name, FunctionDescriptor form, Linker.Option... options) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), form, options);
  }

  /** A function that fails says so in its result, so only a mistake in calling it throws. */
  public static long call(Call call) {
    try {
      return call.invoke();
    } catch (Throwable e) {
      throw new IllegalStateException("cannot call the C library", e);
    }
  }
}
