# A gate that goes by the chance of a deadlock

This replaces the gate of [locks and ids](locks-and-ids.md#the-gate) and of [exact locks](exact-locks.md#fair-waiting).
