# An overloaded client saved nothing

**Found by.** A study of stampedes and overloads in 0.6, by a model.

**How it showed.** Two nodes with a core each, which carry about 18,000 sales a second, were offered 108,000 through two client threads. Next to none were saved for the whole surge, in three runs of three, and the nodes were nearly idle.

**Cause.** The client's queue of starts had no bound for its first five seconds. New sales then filled the client's thread, so that its connection seldom ran.
A second in which nothing was saved passed for an outage, which put off all shedding for 20 s more.

**Fix.** The queue is [bounded, and refuses on arrival](../bounded-queue.md).

**Tests.** `an_overload_is_bounded_although_nothing_is_saved` and `a_lasting_overload_is_refused_on_arrival_until_it_ends`.
