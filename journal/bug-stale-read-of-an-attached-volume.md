# A write rests on a stale read of an attached volume

- **Found by:** An independent test of the fixes to Python, by a model.
- **How it showed:** A connection to one volume attaches another and reads a count of 10 there. Another till adds 100. The first then writes 9 with no error, by `executescript`, or by `execute` if its main volume is read-only. With that volume as `main`, the write is refused.
- **Cause:** `Connection._version` reads `data_version` only for `main`.
- **Fix:** None: it is open. The check would have to cover every attached volume.
- **Test:** None yet.
- **Attempts and wrong guesses:** None.
- **Cost:** None.
