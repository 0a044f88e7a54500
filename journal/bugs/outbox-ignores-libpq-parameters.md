# The outbox connected in clear, though libpq's parameters demanded TLS

**Fixed.** An independent, model-run check of 0.5.0's assumptions about other software found it. With `channel_binding=require` or `PGSSLMODE=verify-full` the relay connected in clear, and with `target_session_attrs=read-write` it stayed with a replica.

**Cause.** It takes URLs in libpq's form, but gave their parameters to the JDBC driver, which skips names that it does not know and reads no such variable.

**Fix.** `DriverParameters` translates the names and variables that the driver can honour, and refuses every other name, and the variables for TLS that it cannot honour. As in libpq, `sslmode=require` with an `sslrootcert` verifies the chain. The server must be a primary.

**Tests.** `OutboxTest.aDemandForTlsInLibpqsWordsIsNotMetInClear`, `DatabaseTest`.

**Cost.** A URL with a parameter that used to be skipped is now refused, with that parameter's name.
