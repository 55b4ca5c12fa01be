# A release build that is optimised by a profile

## The problem

A node's profile is flat: no function of ours has 2%. Each request wakes a thread, and then runs a long path of code that has left the CPU's caches.
Changes to single functions cannot help that. A compiler that knows which branches are taken can, as it puts the hot code together and inlines along it.

## The design

`scripts/build-release` builds the command with counters, runs `scripts/train-profile`, and builds it again.

- **No profile is committed.** In a prototype, a patch of 105 lines took an old profile's gain from 17% to 8%.
- **C is trained too**, which is SQLite, mimalloc and Zstandard. That needs the clang of Rust's own LLVM, so that one runtime writes all counts. So the release's C is compiled by clang, and that of a plain build by the system's compiler.
  Clang names a static function by its file's whole path, and SQLite's patched source lies in another folder in each build. `-static-func-full-module-prefix=false` leaves the folder out.
- **The training starts its clusters with `fencepost dev`.** The benchmark kills its own nodes at the end, and a killed process writes no counts. The stand-in for S3 is still killed, and so has no profile of its own code.
- **The extension has no profile.** It is built by itself, as it must not get the command's features of Tokio. So its functions have other names, and it would take two more builds.

The training has pages over frames and HTTP, bulk commits, shops with batches and rows, tills with the extension, a late sink, and four kinds of interactive transaction.
It has three nodes, a faster bucket and other seeds than the published loads, and neither the sale A nor `batch`. It has no TLS, import, backup or failure, so code that only those use is optimised for size. What that costs was not measured.

## What it gains by itself

Both builds are of `fa57f144`, with thin link-time optimisation. Each pair ran at once on the same eight cores of a busy machine, so only its ratio counts.

| load | plain, µs | with the profile, µs | ratio |
|---|---|---|---|
| Pages, `--scale 0.12 --nodes 2` | 173; 182; 183 | 166; 159; 151 | 0.96; 0.87; 0.83 |
| 420 shops with rows on two nodes | 1,127 | 913 | 0.81 |
| The interactive sale A, 40 tills | 2,800; 2,960 | 2,170; 2,220 | 0.78; 0.75 |

The share of the C's profile in that was not measured apart. [SQL near the loop](sql-near-the-loop.md#results) has the figures of both changes together.

## Not taken

A prototype measured fat link-time optimisation at 0.92-0.98, with a last step of over ten minutes on one core, which this build would take twice. `x86-64-v3` gained nothing.
