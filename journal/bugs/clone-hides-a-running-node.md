# A clone of a disk hid a running node from `erase` and `upgrade`

- **Found by:** an independent review of the known issues, by a model.
- **How it showed:** A node started on a copy of a running node's disk, with the same address, and deleted that node's mark. `upgrade --finish` and `erase` then overlooked the original.
- **Cause:** A note on the disk with the same address was taken as proof that its writer had ended.
- **Fix:** The note names the lock that its writer held: the kernel's boot id, and the file's device and inode. A node deletes an earlier mark only if it now holds that very lock, which proves that the writer has ended. A node also stores its mark again within 5 s if that is missing.
- **Test:** `test_a_clone_of_a_disk_leaves_its_running_original_on_the_list`, in which the original is paused.
- **Rejected:** Only storing the mark again. That leaves a gap, which lasts for as long as the original is paused, and machines are paused to be cloned. Never deleting a mark would make each crash need `--gone`.
- **Cost:** A machine that lost its power looks just like its own clone. Its old mark stays until it is named once with `--gone`.
