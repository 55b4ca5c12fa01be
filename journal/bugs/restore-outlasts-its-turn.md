# A long restore outlasted its turn

- **Found by:** an independent test of the operator's tools, by a model.
- **How it showed:** A restore of 400 MiB over a link of 160 Mbit/s stopped the shop's sales for 30 s, and then failed with `conflict`. Each new try did the same.
- **Cause:** Its turn was as long as the client's timeout, which is meant for nodes that fail.
- **Fix:** It asks for the longest turn that a node gives, 120 s. A command that dies or freezes loses its turn sooner, as any writer does.
- **Replaced:** That turn [stopped shops](stuck-restore-stops-a-shop.md), so it and its test are gone.
- **Cost:** Sales can wait for that long. A restore that needs longer still fails on a busy shop, with nothing changed: a node lets no client stop a volume for more.
