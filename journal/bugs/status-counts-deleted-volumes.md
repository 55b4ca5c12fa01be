# The status counted deleted volumes

**Found by** an independent trial of the commands, by a model.

**How it showed.** After one `migrate --dry-run` on 20 shops, `status` and `fencepost_lane_volumes` said 40.

**Cause.** A lane counted every volume that had had a commit.

**Fix.** It keeps the number of resting volumes that are deleted, so its regular sweep still visits none of them.

**Test.** `a_deleted_volume_is_not_counted`.

**Cost.** None.
