# A client's large reads timed each other out

- **Found by:** an independent test of the clients, by a model.
- **How it showed:** An export of 100 MB failed at 20 Mbit/s, and the extension's scan of 60 MB at 10 Mbit/s, while pages came at full speed.
- **Cause:** Up to 24 reads of 2 MiB shared the link, and each had 11 s. All ran out of time together, and all started again.
- **Fix:** A client's large reads share a window, which starts at one, grows while they end within 1.5 s, and shrinks when they take over 3 s. A read's time starts when it is sent, so a dead node is left as soon as before.
- **Left, by reading:** One read must still fit into 11 s, and a ping waits behind it for at most 4 s. So links under about 5 Mbit/s can still fail. A commit of up to 32 MiB is still one call with a fixed time.
- **Test:** `an_export_asks_for_no_more_than_its_link_carries_in_time`.
- **Cost:** A new client takes three round trips to reach 24 reads. A cold node's wait for a slow bucket also passes for a narrow link. An independent check exported 101 MiB from one, once with each release: 0.8 s became 1.4 s with a bucket of 20-80 ms, 3.7 s became 8.1 s at 850 ms, and 16 s became 102 s at 1.5 s. The new build was less optimised. To tell the two apart, the client would have to see a reply's first byte.
- **Later:** [The slow bucket](slow-bucket-passes-for-a-narrow-link.md) and [the thin link](read-never-crosses-a-thin-link.md) are mended.
