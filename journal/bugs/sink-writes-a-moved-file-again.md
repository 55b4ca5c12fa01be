# In a bucket, a sink can write a file again that was moved away (open)

- **Found by:** the project's own notes.
- **How it showed:** A sink is killed between copying a file into place and deleting it from `.pending`. Somebody moves the file away, and the next start copies it again, with the same name and bytes. A query over both places counts its rows twice. A folder is not affected, as a rename is one step.
- **Cause:** After the move, the bucket is exactly as it was just before the copy.
- **Why it is open:** With gets, puts and deletes there is no fix. A mark that is written before the copy would lose the file after a crash, and one written after it leaves the same gap.
- **Tried:** A multipart upload can be completed only once, so we tried that on MinIO. After the file was moved, a second completion gets `NoSuchUpload`. So does the first completion of an upload that was aborted, as a bucket's usual clean-up rule does. The sink would face the same doubt, and lose the file if it guessed wrong.
- **Shown:** `test_a_file_that_was_moved_away_leaves_the_bucket_as_before_its_copy` compares every object of the target just before the copy, and after the copy, a kill and the move. They are equal, and the next start must write the file in only one case. That holds for any order of puts, as one put makes the file visible and the move undoes exactly that put.
- **Thought through, and not built:** An empty file in that place first, to be replaced by `If-Match`: it can be moved away too, which then loses the rows. A second, older upload, as a sign that no clean-up has run: clean-ups keep no order, so a file could be lost. Stopping whenever in doubt: most such kills come with no move, and the sink must go on after them.
- **Looked at again for 0.6:** A record outside the bucket, such as in a consumer, is one more write that cannot be joined to the copy, so it leaves the same two equal states. S3's own copy is no move either.
- **Narrowed:** The pending files were deleted only once the whole batch was in place, so one that was slow left all others in doubt. Each now goes right after its own copy.
- **Test:** `test_a_file_may_be_moved_away_while_the_rest_of_its_batch_is_on_its_way`. The rest is [a known issue](../../docs/known-issues.md), and `test_a_file_that_was_moved_away_is_not_written_again` is expected to fail. Release 0.5 called it an assumption, and had dropped that test.
- **Cost:** A delete for each file, where there was one for each batch.
