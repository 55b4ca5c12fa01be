# The test of a closed pipe failed now and then

- **Found by:** a run of CI.
- **How it showed:** `a_closed_pipe_is_quiet` ended with status 255, and no output.
- **Cause:** It closed its pipe with `exec 3> >(true); wait $!`. Bash's `wait` can give 255 if that process has just ended, and the script then stopped before it ran the command. Those two commands alone did so in 70 of 38,400 runs on a full machine.
- **Fix:** The test waits until `kill -0` no longer finds the process. In 38,400 runs that never failed, and a write to the pipe failed every time, so the test is as strict as before.
