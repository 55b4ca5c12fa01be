# Scouts: a cold request's statements side by side

## The problem

In a large chain most sales meet a cold shop. A [prefetch run](cold-tills.md) takes a request's statements in turn, and SQLite learns each page's number from the page before. So the first sale of 12 lines in a shop of 2 GiB took about 50 round trips in series.
A shop of up to 1 MiB already comes whole with its first miss.

## Options

Only the last was built.

| option | verdict |
|---|---|
| Fetch the whole shop | 337 MiB for one sale. |
| Only the *likely* pages, which an interactive transaction gets | They are the inner pages and the ends of the trees. Each line's leaves would still come one after another. |
| Answer a miss with a made-up page, and go on to the next statement | One thread, but SQLite would take the page for damage. |
| **The likely pages, and one more prefetch run for each statement, all at once** | Chosen. It needs nothing new in SQLite or in the engine. |

Such a run is a *scout*. It does not see the statements before it, so with `last_insert_rowid()` it goes down the wrong side of a tree. The prefetch run goes on beside the scouts, and fetches what they miss.
Scouts start only once that run has taken 100 ms, so a warm shop's odd miss costs nothing more. A request has at most 16, and a node 64.

## Measurements

One node was restarted with an empty disk before each sale. The shop had 1.9 GiB, and every request to the bucket took 100 ms. This was a development build on 8 quiet cores, so a count includes some CPU. The two forms alternated.

| the first batch of 12 lines | round trips | reads | MB |
|---|---|---|---|
| Without scouts | 56, 49, 58 | 51-62 | 2.2-2.6 |
| With them | **22, 15, 19** | 175-177 | 6.9 |

The target was 23. The price is three times the reads. What the likely pages and the scouts gain by themselves was not measured.
On a machine with a load of over 200, the same gave 76, 68 and 80 against 58, 47 and 29, so the gain needs free cores.

## In a crowd

Scouts are always on, since they passed [their independent check](check-of-cursors-and-feeds.md#scouts). That also found 48 cold shops at once on full cores a fifth slower with them: 1.3-1.5 s against 1.0-1.2.
All of those fetched their likely pages, although only a few found room for scouts. A request without room now does neither, so the extra work no longer grows with the crowd.
Nor does a lone statement, as `test_one_statement_fetches_only_its_own_pages` demands.

The crowd was not measured again. We accept what is left. A lone cold shop gains 1.4 s, and is the usual case in a large chain. A crowd lost 0.3 s once for each shop.
