# A forked child crashed as it wrote inside its parent's read

- **Found by:** [random programs](../segmentation-fault.md) on 0.6, written by a model.
- **How it showed:** SIGSEGV in tokio's `Notify`, under `Turn::take`, in a child that had inherited a read transaction or an open cursor.
- **Cause:** A child gets connections of its own at its first read lock, but this one had its parent's. So it woke the parent's driver, whose waiter lies on the stack of the extension's thread. The child lacks that thread, and had given its stack to another.
- **Fix:** The write lock fails in such a child, before it touches anything of the parent's. The other uses of the driver already checked.
- **Test:** `test_a_child_that_writes_in_its_parents_read_crashes_nothing`. It crashes a debug build without the fix. In 0.6's release build, its thread happens to leave harmless bytes there.
