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

## The limit stays

The format now has room for 1 TiB, and history reads such pages back (`pages_up_to_the_last_that_the_format_has_read_back`). `Proposal::check`, `Changes::of` and uploads still refuse any page past 2 GiB, so nothing writes a wide buffer yet.

Before `PAGES_MAX` rises:

- A commit past 2 GiB must call `require_format(6, ..)`, at its node and at its sequencer. Every node then speaks protocol 7 too.
- A client that cannot address such a volume must be refused. One of 0.6 takes a wide buffer for a malformed one.
- Memory must follow the pages in use. Today a replica's ages, lists of reads, an import's check and warming all grow with the volume's size.
