# A worker with none of the named volumes exited when its node failed

**Found by** the outside check, in both of its first two runs with workers for Kafka. Until then every test of workers under faults followed a prefix.

**How it showed.** Two workers shared three named shops, and one had them all. When the other lost its node, it exited with `invalid`: "a feed needs at least one volume, or a prefix". No row was lost, but the spare was gone.

**Cause.** The Rust client resumes from the cursors that its feed has, and a node gives a worker only those of its share. With none, the request looked like a feed of nothing. The Python client names all volumes again.

**Fix.** A node takes a feed that has a share and no volume. The client could have named all volumes again instead, but a feed of a consumer alone names none, and 0.4's clients would still have failed.

**Test.** `test_a_worker_whose_share_has_no_named_volume_outlives_its_node` fails without the fix.
