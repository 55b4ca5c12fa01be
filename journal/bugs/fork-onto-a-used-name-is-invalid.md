# A fork onto a used name got 400

- **Found by:** an independent test of the core, by a model.
- **How it showed:** With that volume's head as `base` the answer was `invalid`. The manual says `conflict`.
- **Cause:** That one base had a branch of its own.
- **Fix:** It is a conflict on any base.
- **Test:** `a_used_name_is_a_conflict_on_any_base`. A test of 0.5 expected `invalid`, and now follows the manual.
- **Cost:** None.
