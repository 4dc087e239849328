# SPEC-8: a passing error at a start set the history aside

**Found by** a model, reading the code.

**How it showed.** By the code, an I/O error or a file that root owns renamed the history, over the last such file.

**Cause.** Any failure to load counted as damage, lest an empty history be written over the file.

**Fix.** The file stays, nothing is written, and each checkpoint tries to read it. It is then joined with what was counted meanwhile.

**Test.** `a_file_that_cannot_be_opened_for_a_while_is_kept`.
It was seen to fail on the released code.

**Cost.** A second at the seam may hold only the fuller of its two parts, and its coverage says so.
