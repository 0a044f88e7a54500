/** What memory holds of the spilled jobs and their types. */
@NullMarked
package io.tidewater.log.store.cold;

import org.jspecify.annotations.NullMarked;
