/** Who may do what: tokens and their rights by queue. */
@NullMarked
package io.tidewater.protocol.access;

import org.jspecify.annotations.NullMarked;
