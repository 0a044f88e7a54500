/** What lets a shard recognise an enqueue or an outcome that is sent again. */
@NullMarked
package io.tidewater.log.store.resend;

import org.jspecify.annotations.NullMarked;
