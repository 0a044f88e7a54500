/** Disk space that a node holds back, so that it can drain when the file system is full. */
@NullMarked
package io.tidewater.log.ballast;

import org.jspecify.annotations.NullMarked;
