# agreed-history-1: the import waited for room while hosts' buffers ran out

**Found by** the model that wrote the history.

**How it showed.** By reading. No seal was made until the whole old history fitted on most disks.

**Cause.** The first seal had to follow the import.

**Fix.** An import that does not fit is taken back, and the history begins. The old one follows in small drafts, between which upkeep makes room.

**Test.** `hosts_get_receipts_while_an_import_has_no_room_and_it_ends_once_it_has` in `node/historian`.
