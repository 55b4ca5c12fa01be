# A feed of 0.6 tried a write past 2 GiB for ever

**Found by.** Its author, a model, who ran the commands of 0.6 on a volume of just over 2 GiB.

**How it showed.** `follow --detail changes` printed "the node's answer does not fit the call; still trying" without end.

**Cause.** The Rust client asks for packed writes. That of 0.6 cannot decode a [wide buffer](../wide-writes.md), and blames the node.

**Fix.** A node sends such a commit with a message for each write, which 0.6 reads rightly. That costs more CPU for every Rust feed of changes on a large volume, and we have not measured how much.

**Test.** `test_the_limit_rises_with_the_format_and_old_clients_are_then_refused`.
