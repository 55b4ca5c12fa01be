# A program's variable broke the extension's load

- **Found by:** an independent check of the fixes, by a model, before any release had them.
- **How it showed:** With a global `id = 7`, loading the extension in Python 3.13 printed a traceback, and a write after a failed commit was saved alone.
- **Cause:** The search for connections that are already open ran among the program's own globals.
- **Fix:** It has globals of its own.
- **Test:** `test_nor_on_the_connection_that_loaded_the_extension`, whose program now has such names.
- **Cost:** None.
