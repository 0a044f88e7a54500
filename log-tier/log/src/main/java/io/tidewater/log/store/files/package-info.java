/** Reading and writing the files that hold job records. */
@NullMarked
package io.tidewater.log.store.files;

import org.jspecify.annotations.NullMarked;
