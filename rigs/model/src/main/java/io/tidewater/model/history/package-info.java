/** What callers sent and got back, in terms that suit any interface. */
@NullMarked
package io.tidewater.model.history;

import org.jspecify.annotations.NullMarked;
