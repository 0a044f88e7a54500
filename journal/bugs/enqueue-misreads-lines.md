# `enqueue` saved one job of a JSON array, and overrode a line's delay of zero

**Found by** a model-run reading of the command.

**Cause.** The check for an array looked only at the first byte of line 1, so a blank line or a space passed it, and the array's last job was saved alone.
`--delay` was applied after parsing, where `"delay_ms": 0` looks like no delay.

**Fix.** Any line before the first job may open an array. The default delay is given to the reader, as the other defaults are. It costs nothing.

**Tests.** `EverydayUseTest.aJsonArrayIsRefusedWhole` and `aLinesOwnDelayOfZeroStands`.
