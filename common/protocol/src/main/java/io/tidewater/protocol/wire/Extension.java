package io.tidewater.protocol.wire;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Marks a {@code @Nullable} component that was added to a released record. It travels after the
 * outermost value, and takes no bytes while it is null, so earlier encodings stay valid.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.RECORD_COMPONENT)
public @interface Extension {
  /** Positive, unique among all records, and never changed. */
  int value();

  /** Whether a program that does not know it may skip it in a message. On disk none may. */
  boolean advisory() default false;
}
