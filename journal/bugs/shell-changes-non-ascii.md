# The locale changed the IDs and payloads that `enqueue` saved

**Found by** an independent, model-run test of the clients. Under `LC_ALL=C`, or a locale that is not installed, each non-ASCII byte was saved as U+FFFD. Two IDs became one, and the second job was dropped as a duplicate.

**Cause.** Java decodes arguments by the locale, and the launcher mended only one that was named C or POSIX.

**Fix.** The launcher always runs Java under `C.UTF-8`, with no detection, and `work` gives its command the caller's `LC_ALL` back. An argument whose bytes Java could not decode is refused.
Refusing every U+FFFD would have been simpler, but nobody could then name a job that this bug has already saved.

**Cost.** A Latin-1 argument, which used to be converted under a Latin-1 locale, is now refused.

**Test.** `EverydayUseTest.argumentsAndIdsKeepTheirBytesUnderAnyLocale`, through the real launcher.
