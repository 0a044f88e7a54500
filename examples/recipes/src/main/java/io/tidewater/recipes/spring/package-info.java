/** A Spring Boot application that sends a welcome mail from a job. */
@NullMarked
package io.tidewater.recipes.spring;

import org.jspecify.annotations.NullMarked;
