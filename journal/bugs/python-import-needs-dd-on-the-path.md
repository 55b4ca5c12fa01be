# Python's import failed without `dd` on the path

- **Found by:** an independent check of the fixes, by a model, before any release had them.
- **How it showed:** With only a virtual environment in `PATH`, `import_file` raised `FileNotFoundError`.
- **Cause:** Another process reads the file, so that [this one keeps its locks](python-import-drops-locks.md).
- **Fix:** It is looked for in the system's default path too.
- **Test:** `test_python_imports_with_a_path_that_has_no_tools`.
- **Cost:** None for this fix. With `dd`, an import of 100 MB took 1.9 s against 0.8 s, in one run with unlike builds.
- **Second fix:** A bare container has no `dd` at all. There Python's own interpreter does the reading. The test is `test_python_imports_on_a_system_that_has_no_tools`.
  Reading in the process itself would drop its locks again.
- **Third fix:** Two ways to read needed a search and a fallback, so now only the interpreter reads. An import of 100 MB took 1.8 s against 0.6 s with `dd`, in one run.
- **Fourth fix:** That gave a frozen program, which ships no interpreter, `FileNotFoundError`. It now uses `/bin/dd`. The test is that one's case `frozen`. With neither program, use `fencepost import`.
