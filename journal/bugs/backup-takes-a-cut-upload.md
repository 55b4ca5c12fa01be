# A backup took in an upload that was cut between two frames

- **Found by:** reading, by a model. An independent test by another model then showed it in 0.5.
- **How it showed:** After eight imports of 640 MiB, one part was cut. `backup`, its check and `recover` exited with 0, and the recovered shop was `damaged`.
- **Cause:** An upload's length came from its segment's shortcuts, and a part with over 32,768 stores none.
- **Fix:** The [label](replaced-object-is-served.md) of each frame says whether another must follow. For earlier uploads, the backup reads the segment's rows and log if its shortcuts leave one unmeasured.
- **Test:** `a_copy_refuses_a_cut_upload_of_a_segment_with_too_many_shortcuts`.
- **Cost:** The first backup reads such a segment twice.
