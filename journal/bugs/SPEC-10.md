# SPEC-10: new files were not made durable

**Found by** a model, reading the code.

**How it showed.** By the code, a power cut could lose a new `history.redb`, a new `tls/` or a volume's `.cluster`.

**Cause.** The folder that names each was not synced.

**Fix.** The history's folder is synced when the file is opened, and the parent of a new folder of private files.

**Test.** None: no test cuts the power.

**Cost.** None.
