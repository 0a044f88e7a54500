/** The JSON forms of jobs, policies and statistics, shared by the HTTP API and the command line. */
@NullMarked
package io.tidewater.gateway.json;

import org.jspecify.annotations.NullMarked;
