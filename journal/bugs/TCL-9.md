# TCL-9: a sparse file in a pax archive was garbled

**Found by** a model tester.

**How it showed.** From `tar --format=posix -S`, a file of 1 MiB arrived with 516 bytes under `GNUSparseFile.N/`, and the task started.

**Cause.** The `tar` crate reads sparse files only in GNU tar's own format, and ignores the pax records that describe one.

**Fix.** Such an archive is refused, and the message says how to make one that works. We did not write a reader for the three pax variants.

**Test.** `a_sparse_file_of_the_pax_format_is_refused_and_not_garbled`.

**Cost.** None. The library has read those records already.
