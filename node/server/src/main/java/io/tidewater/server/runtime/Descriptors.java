package io.tidewater.server.runtime;

import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/** The process's limit on open files, which its sockets share. */
public final class Descriptors {
  public static final long MAX =
      ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean system
          ? system.getMaxFileDescriptorCount()
          : 8_192;

  private Descriptors() {}
}
