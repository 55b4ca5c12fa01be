# A sink went on in an old target whose sums were wrong

- **Found by:** the project's own tests, and an independent test of an earlier fix, by a model.
- **How it showed:** In a target that format 3 began, 2.5 in an `INT` column stayed null, and the manual's total was short with no warning. A wider declaration could round old long integers, and a new spelling of a table got its own folder.
- **Cause:** The checkpoint does not say what the old files left out, so the sink kept the old rules.
- **Fix:** The first start reads the files. If they lack no number that is still in a row, and round no integer, the target goes on by today's rules. Otherwise the sink refuses it. If files have been moved away, it stops at the first value that the old rule would have left out.
- **Two gaps in the first try:** An independent test of the fix, by a model, showed that long integers were forgotten in tables of 0.2, which the checkpoint lacks, and that files moved to another folder of the target passed for a table.
- **A third gap:** Another such test showed that the audit only counted the nulls in `after` and in `before`. In a target that began at the head, 2.5 replaced by 7.5 cancelled out. Now only the same number in the same row does. The target `from-head` shows it.
- **Not chosen:** Rewriting the files, as copies of them would stay wrong, and the manual promises that they never change. Two folders of one table are [for the operator to join](sink-splits-a-table.md).
- **Test:** `tests/test_sink_totals.py`, on targets that the released 0.3 wrote. It also runs the manual's sum of rescued values on them.
- **Cost:** One download of the whole target at the upgrade; not measured. A target with such numbers, or with files that cannot be put back, must be replaced.
