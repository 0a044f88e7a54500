/** Background work on jobs whose time is up, and on the room that ended jobs still take. */
@NullMarked
package io.tidewater.log.lead.expiry;

import org.jspecify.annotations.NullMarked;
