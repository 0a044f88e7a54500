/** Brings jobs back from replicas that were set aside, where no other copy has them. */
@NullMarked
package io.tidewater.log.salvage;

import org.jspecify.annotations.NullMarked;
