# XCA-4: `validate` misses some variables that nothing fills in

**Found by** a model tester. Release 0.4.0 has it too.

`DAY=${DAY}` in a quoted URL, a here-document or a subshell passes for an assignment. A script's arguments after `bash` get no warning. The right `DAY=$(echo ${DAY})` is refused, with a message that gives another way.

**Open.** No fix has been tried. Its script is in `tests/known-bugs/moves`.

**A later attempt** scoped assignments by quotes, subshells and here-documents (7e0380d3). It was undone: see [GFI-2](GFI-2.md).
