# SPEC-10: new files were not made durable

**Found by** a model, reading the code.

**How it showed.** By the code, a power cut could lose a new `history.redb`, a new `tls/` or a volume's `.cluster`.

**Cause.** The folder that names each was not synced.

**Fix.** The history's folder is synced when the file is opened, and the parent of a new folder of private files.

**Test.** The server crate's `durable::a_new_history_and_a_new_folder_of_keys_are_named_durably` watches the calls of `fsync`, and fails without either. A power cut would not show it on ext4.

**Cost.** None.
