# Writes past 2 GiB

## The problem

A commit's buffer packs each write's address into 31 bits, in memory, on links and in slots. That was the only place where the stored format limited a volume to 2 GiB. Segments have page numbers as varints, and checksums hash all 32 bits of one.

## Options

| option | verdict |
|---|---|
| Entries of 12 bytes for all | Every sale grows by 4 bytes a write, and every buffer needs converting for nodes of 0.6 and for clients. |
| The same 8 bytes, with 41 bits of address and 23 of data | A buffer could have only 8 MiB, and a request may have 64. Each access would also branch on the layout. |
| **A column of 2 bytes for each write, only where a write lies past 2 GiB** | Chosen. Every commit of today keeps its bytes, and the column is an empty slice for those. |

The short form for links has steps between addresses as varints, so widening those to 64 bits changes no byte of a narrow commit. The cost in CPU has not been measured.

The limit itself rose later, to [32 GiB](large-shops.md).
