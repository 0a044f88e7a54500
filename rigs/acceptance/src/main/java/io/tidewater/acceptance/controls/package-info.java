/** Times the operator's controls on a deep backlog, beside a healthy load. */
@NullMarked
package io.tidewater.acceptance.controls;

import org.jspecify.annotations.NullMarked;
