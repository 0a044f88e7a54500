# A standby misread a token file that Windows had saved

**Found by** an independent, model-run test of the operator's files.

**How it showed.** With a byte order mark, `mirror start` said "the token is not valid". With UTF-16 it said "Input length = 1".

**Cause.** `PrimaryAccess` kept the mark, and passed a decoding error on as it was.

**Fix.** It drops the mark, and names a file that is not UTF-8.

**Test.** `MirrorCommandTest.aPlannedPromotionOverTlsClosesThePrimaryAndLosesNothing`.

**Cost.** None.
