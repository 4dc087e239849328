# Telemetry through a power cut

The agent acknowledged an export once it was in an unsynced file, so a power cut took everything that waited for the collector ([CLI-21](bugs/CLI-21.md)).

| Option | Outcome |
|---|---|
| Sync each file and its folder | Tried earlier. It passed, but took two syncs for each export, four at a time |
| Answer only when the collector has | Not tried. A collector's outage would refuse everything |
| A table in redb | Not tried. Deleting a delivered export is a transaction too, and the file does not shrink |
| Append to a segment, with one `fdatasync` for all that wait | Chosen |

The collector gets a head start of 10 ms. When the oldest export has waited that long, every export that still waits is written. So the head start also bounds the syncs, at 100 a second.
No other length was tried. Spans wait 100 ms for an answer, which leaves the disk 90.

Delivery overwrites one byte of the record, unsynced. A tombstone record would need room on a full disk, and would tie one segment's life to another's.

## What it costs

Fifty connections each sent a 2 KB export of logs about every 100 ms, for 4 s. A neighbour on the same ext4 appended 4 KiB and synced, every 4 ms. Old and new ran alternately, three times each, on three CPUs of a
virtual machine whose disk syncs in about 0.6 ms. Other builds were using that disk. The old program is 273a428's release, and the new one a debug build. Each cell has the three runs, in ms.

| Collector answers in | Program | Export, median | Export, p99 | Neighbour's sync, median | Neighbour's sync, p99 |
|---|---|---|---|---|---|
| 0 ms | Old | 1.10, 0.81, 0.58 | 4.2, 3.5, 2.7 | 0.96, 0.67, 0.49 | 4.7, 2.3, 1.3 |
| 0 ms | New | 0.82, 0.65, 0.64 | 4.2, 1.4, 1.7 | 0.75, 0.58, 0.56 | 5.1, 1.1, 1.6 |
| 100 ms | Old | 1.41, 0.82, 1.07 | 5.0, 3.8, 4.4 | 0.72, 0.64, 0.64 | 3.6, 2.3, 2.8 |
| 100 ms | New | 8.38, 8.15, 8.54 | 15.6, 27.8, 15.1 | 0.66, 0.47, 0.57 | 2.5, 1.3, 2.9 |

With a near collector nothing changes. With a distant one an answer comes about 7 ms later, and one exporter that waits for each answer gets at most 100 a second.
No effect on the neighbour shows above this disk's noise. A disk whose flush takes many milliseconds was not tried, and would show one.
