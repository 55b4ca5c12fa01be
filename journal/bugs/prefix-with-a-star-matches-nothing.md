# A prefix with a star matched nothing, silently

**Found by** an independent trial of the commands, by a model.

**How it showed.** `sink --prefix 'shop-*' --once` exited with 0 and no row. `follow` waited for ever.

**Cause.** Nodes and most commands checked only a prefix's length.

**Fix.** `check_prefix` refuses a prefix that no name can have. Nodes call it for listings and feeds of every interface, and the commands before they make a file or a consumer.

**Test.** `a_prefix_that_no_name_can_have_is_refused`.

**Cost.** A listing by such a prefix gets `invalid`, where it was empty.
