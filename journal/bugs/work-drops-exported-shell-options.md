# `work` dropped exported shell options, so a failing script's job was completed

**Found by** an independent, model-run test of [the shell that leads a command's session](work-completes-failed-setsid-command.md).

**How it showed.** A supervisor ran `set -eo pipefail; export SHELLOPTS`. A script that failed alone ran past its failing step under `work`, and its job was completed.

**Cause.** `bash -p` exports its own `SHELLOPTS`. It also sets or drops some 30 other variables, such as `BASHOPTS`, `IFS` and `PS1`. The launcher is a bash script too, and added `errexit` and `nounset`.

**Fix.** Both shells go on through `env`, which puts those variables back. Only they are given as arguments, since any user can read those, and the rest may be secret.
The launcher takes the originals from `/proc`, so on a system without it the launcher's changes remain.

**Test.** `CommandProcessesTest.aCommandGetsExactlyTheLaunchersEnvironment`.

**Cost.** One more `exec` for each job, not measured.
